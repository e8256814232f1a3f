"""Fills in the templates of the directory `templates`."""

from pathlib import Path
from string import Template

from harness.cluster import REPOSITORY_DIRECTORY

LOG_DIRECTORY = REPOSITORY_DIRECTORY / "build/cloud/logs"
TEMPLATE_DIRECTORY = Path(__file__).parent / "templates"

# An emulated host keeps 127.0.0.1 to itself, and reaches all other loopback addresses.
CONTROLLER_ADDRESS = "127.0.0.2"
PASSWORD = "password"

# All services use the administrator's account.
CREDENTIALS = {"auth_type": "password", "auth_url": f"http://{CONTROLLER_ADDRESS}:5000/v3",
               "username": "admin", "password": PASSWORD, "project_name": "admin",
               "user_domain_name": "Default", "project_domain_name": "Default"}


def format_templates(*names: str, **values: object) -> str:
    defaults = {"controller": CONTROLLER_ADDRESS, "address": CONTROLLER_ADDRESS,
                "password": PASSWORD, "log_directory": LOG_DIRECTORY,
                "credentials": "\n".join(f"{key} = {value}" for key, value in CREDENTIALS.items())}
    text = "".join((TEMPLATE_DIRECTORY / f"{name}.conf").read_text() for name in names)
    return Template(text).substitute(defaults | values)
