"""`relay list` beside relays that remove themselves."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import run_caldera

CONFIG = json.dumps({"uris": ["nbd://gateway/1-2-" + 32 * "0"], "authority_certificate": "",
                     "socket_owner": 0})


def test_relay_that_ends_during_the_listing_is_omitted(relay_directory):
    """The first file is a FIFO, which holds the command between its two steps."""
    first_path, second_path = relay_directory / "first.json", relay_directory / "second.json"
    os.mkfifo(first_path)
    second_path.write_text(CONFIG)

    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_caldera, "relay", "list", "--json")
        with first_path.open("w") as fifo:
            second_path.unlink()
            fifo.write(CONFIG)
    first_path.unlink()

    assert [relay["name"] for relay in json.loads(result.result().stdout)] == ["first"]
