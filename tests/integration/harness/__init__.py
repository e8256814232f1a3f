"""Drives local Caldera clusters from outside, through the CLI, NBD and signals."""
