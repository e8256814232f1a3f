"""Checks the promises of docs/guarantees.md from outside. Shares no code with the system."""
