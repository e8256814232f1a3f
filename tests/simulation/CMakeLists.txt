add_caldera_module(simulation caldera_gateway caldera_management caldera_metadata caldera_storage
                   caldera_test_support caldera_worker)
add_executable(cluster_simulation main.cc)
target_link_libraries(cluster_simulation PRIVATE caldera_simulation)
