# Scripted scenarios in the simulated cluster.
add_caldera_test(cluster ${CMAKE_CURRENT_SOURCE_DIR} 32 caldera_relay caldera_simulation)
