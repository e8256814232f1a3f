"""Shared code of the benchmark commands in bench/."""
