"""The value of `backup_manager` for cinder-backup, which does not load volume drivers."""

from typing import Any

from cinder.backup import manager

from caldera_openstack.connector import register_connector


class BackupManager(manager.BackupManager):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        register_connector()
        super().__init__(*args, **kwargs)
