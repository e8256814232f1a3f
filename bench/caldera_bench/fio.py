"""Runs fio."""

import json
import os
import subprocess
from collections.abc import Mapping, Sequence
from typing import Any


def get_nbd_options(uris: Sequence[str]) -> list[list[str]]:
    return [["--ioengine=nbd", f"--uri={uri}"] for uri in uris]


def run_fio(options: Sequence[str], volume_options: Sequence[Sequence[str]],
            environment: Mapping[str, str] = {}) -> Any:
    """Runs one job with fresh data for each of `volume_options`, and returns their joint result."""
    command = ["fio", "--output-format=json", "--group_reporting", "--refill_buffers",
               "--randrepeat=0", *options]
    for index, job_options in enumerate(volume_options):
        command += [f"--name=volume{index}", *job_options]
    output = subprocess.check_output(command, text=True, env={**os.environ, **environment})
    return json.loads(output[output.index("{"):])["jobs"][0]
