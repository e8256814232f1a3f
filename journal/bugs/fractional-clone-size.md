# `volume clone --size 1.1G` was refused

Found by a model that tested everyday use. The option rounded a fraction to a byte, and not to a sector as `create` and `resize` do.
It now passes the same alignment. The test is `tests/integration/test_fractional_sizes.py`.
