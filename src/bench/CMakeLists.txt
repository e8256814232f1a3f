add_caldera_module(bench caldera_nbd)
