"""Installed as nova/virt/caldera.py, because Nova loads compute drivers only from nova.virt."""

from caldera_openstack.nova_driver import LibvirtDriver

__all__ = ["LibvirtDriver"]
