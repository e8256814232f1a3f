"""Caldera as a storage back end of OpenStack. See docs/openstack.md."""
