"""The OpenStack services that need no block device. They run in the namespaces of
scripts/test-cloud, where /etc and /usr are private."""

import contextlib
import functools
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from keystoneauth1 import loading, session

from configuration import (CONTROLLER_ADDRESS, CREDENTIALS, LOG_DIRECTORY, PASSWORD,
                           format_templates)
from harness.cluster import REPOSITORY_DIRECTORY
from harness.waiting import wait_until

DATABASES = ["barbican", "cinder", "glance", "keystone", "neutron", "nova", "nova_api",
             "nova_cell0", "placement"]
# The port and the path of each type of service.
ENDPOINTS = {"compute": (8774, "/v2.1"), "image": (9292, ""), "key-manager": (9311, ""),
             "network": (9696, ""), "placement": (8778, ""), "volumev3": (8776, "/v3")}
MICROVERSIONS = {"compute": "compute 2.88", "volumev3": "volume 3.70"}

# To extend an attached LUKS 2 volume, Nova reads its key as the service user.
BARBICAN_POLICY = "".join(
    f'"secret:{action}": "role:admin or project_id:%(target.secret.project_id)s"\n'
    for action in ("get", "decrypt"))


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((CONTROLLER_ADDRESS, port)) == 0


class Controller:
    def __init__(self, directory: Path, stack: contextlib.ExitStack, **values: object) -> None:
        """`values` are for the templates. The processes end when `stack` closes."""
        self.directory = directory
        self.stack = stack
        self.values = values
        credentials = dict(CREDENTIALS)
        loader = loading.get_plugin_loader(credentials.pop("auth_type"))
        self.session = session.Session(loader.load_from_options(**credentials))

    def call(self, service_type: str, method: str, path: str, **body: object) -> Any:
        """Sends a request as the administrator, and returns the JSON of its result."""
        response = self.session.request(
            path, method, json=body or None, endpoint_filter={"service_type": service_type},
            headers={"OpenStack-API-Version": MICROVERSIONS.get(service_type, "")})
        return response.json() if response.content else None

    def start_process(self, name: str, *arguments: object, **environment: str) -> subprocess.Popen:
        with open(LOG_DIRECTORY / f"{name}.log", "ab") as log:
            process = self.stack.enter_context(subprocess.Popen(
                list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                cwd=self.directory, env=os.environ | environment, start_new_session=True))
        self.stack.callback(process.kill)
        return process

    def run_command(self, *arguments: object) -> None:
        name = str(arguments[0])
        status = self.start_process(name, *arguments).wait()
        assert status == 0, f"{arguments} exited with {status}: see {LOG_DIRECTORY}/{name}.log"

    def start_server(self, name: str, port: int, *arguments: object, **environment: str) -> None:
        process = self.start_process(name, *(arguments or [name]), **environment)
        wait_until(lambda: is_listening(port) or process.poll() is not None, f"{name} listens")
        assert process.poll() is None, f"{name} has exited: see {LOG_DIRECTORY}/{name}.log"

    def start_wsgi_server(self, name: str, port: int) -> None:
        self.start_server(name, port, "uwsgi-core", "--plugin", "python311", "--threads", 4,
                          "--http-socket", f"{CONTROLLER_ADDRESS}:{port}", "--need-app",
                          "--add-header", "Connection: close", "--buffer-size", 65535,
                          "--wsgi-file", f"/usr/bin/{name}")

    def write_configuration(self, service: str, file_name: str = "") -> None:
        state_directory = self.directory / service
        state_directory.mkdir(exist_ok=True)
        Path("/etc", service, file_name or f"{service}.conf").write_text(format_templates(
            "common", service, service=service, state_directory=state_directory, **self.values))

    def start_database(self) -> None:
        options = ["--no-defaults", f"--datadir={self.directory}/mariadb", "--user=root",
                   "--innodb-log-file-size=16M", "--innodb-flush-log-at-trx-commit=0"]
        self.run_command("mariadb-install-db", *options)
        self.start_server("mariadb", 3306, "mariadbd", *options, "--skip-grant-tables",
                          "--skip-name-resolve", "--socket=/run/mariadb", "--max-connections=1000",
                          "--character-set-server=utf8", f"--bind-address={CONTROLLER_ADDRESS}")
        self.run_command("mariadb", "--no-defaults", "--socket=/run/mariadb", "--execute",
                         "".join(f"CREATE DATABASE {name};" for name in DATABASES))

    def start_message_broker(self) -> None:
        self.start_server("rabbitmq", 5672, "/usr/lib/rabbitmq/bin/rabbitmq-server",
                          RABBITMQ_NODE_IP_ADDRESS=CONTROLLER_ADDRESS, RABBITMQ_LOGS="-",
                          RABBITMQ_MNESIA_BASE=f"{self.directory}/rabbitmq",
                          RABBITMQ_LOG_BASE=f"{self.directory}/rabbitmq",
                          RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2 +sbwt none")

    def start_keystone(self) -> None:
        self.write_configuration("keystone")
        self.run_command("keystone-manage", "db_sync")
        self.run_command("keystone-manage", "fernet_setup", "--keystone-user=root",
                         "--keystone-group=root")
        self.run_command("keystone-manage", "bootstrap", f"--bootstrap-password={PASSWORD}",
                         *(f"--bootstrap-{interface}-url={CREDENTIALS['auth_url']}"
                           for interface in ("admin", "internal", "public")))
        self.start_wsgi_server("keystone-wsgi-public", 5000)
        call_keystone = functools.partial(self.call, "identity", "POST")
        call_keystone("/roles", role={"name": "creator"})
        for service_type, (port, path) in ENDPOINTS.items():
            name = "cinderv3" if service_type == "volumev3" else service_type
            service = call_keystone("/services", service={"type": service_type, "name": name})
            call_keystone("/endpoints", endpoint={
                "service_id": service["service"]["id"], "interface": "public",
                "url": f"http://{CONTROLLER_ADDRESS}:{port}{path}"})
        self.session.invalidate()  # Its token has the previous catalog.

    def start_placement(self) -> None:
        self.write_configuration("placement")
        self.run_command("placement-manage", "db", "sync")
        self.start_wsgi_server("placement-api", 8778)

    def start_glance(self) -> None:
        self.write_configuration("glance", "glance-api.conf")
        self.run_command("glance-manage", "db", "sync")
        self.start_server("glance-api", 9292)

    def start_neutron(self) -> None:
        self.write_configuration("neutron")
        Path("/etc/neutron/plugins/ml2/ml2_conf.ini").touch()
        self.run_command("neutron-db-manage", "upgrade", "heads")
        self.start_server("neutron-server", 9696)

    def start_barbican(self) -> None:
        self.write_configuration("barbican")
        Path("/etc/barbican/barbican-api-paste.ini").symlink_to(
            "/usr/share/barbican-common/barbican-api-paste.ini")
        Path("/etc/barbican/policy.d/10_service.yaml").write_text(BARBICAN_POLICY)
        self.start_wsgi_server("barbican-wsgi-api", 9311)

    def start_cinder(self) -> None:
        self.write_configuration("cinder")
        self.run_command("cinder-manage", "db", "sync")
        self.start_process("cinder-scheduler", "cinder-scheduler")
        self.start_server("cinder-api", 8776)

    def start_cinder_volume(self, files: dict[str, str]) -> None:
        """It cannot map a volume, but is many times faster than that of an emulated host."""
        Path("/etc/cinder/caldera").mkdir()
        for path, text in files.items():
            Path(path).write_text(text)
        self.start_process("cinder-volume", "cinder-volume",
                           PYTHONPATH=str(REPOSITORY_DIRECTORY / "integrations/openstack"),
                           PYTHONDONTWRITEBYTECODE="1")

    def prepare_nova(self) -> None:
        self.write_configuration("nova")
        for arguments in ("api_db sync", "cell_v2 map_cell0", "cell_v2 create_cell", "db sync"):
            self.run_command("nova-manage", *arguments.split())

    def start(self) -> None:
        with open("/etc/hosts", "a") as hosts:
            hosts.write("127.0.0.1 controller\n")
        self.start_database()
        with ThreadPoolExecutor(4) as executor:
            for future in [executor.submit(step) for step in (
                    self.prepare_nova, self.start_keystone, self.start_neutron,
                    self.start_message_broker, self.start_cinder, self.start_glance,
                    self.start_placement, self.start_barbican)]:
                future.result()
        # Neutron 21 cannot list ports as its first query.
        self.call("network", "GET", "/v2.0/networks")
        # These three fail without Placement.
        self.start_process("nova-conductor", "nova-conductor")
        self.start_process("nova-scheduler", "nova-scheduler")
        self.start_server("nova-api", 8774)
