add_caldera_module(test_support caldera_chunk GTest::gtest)
target_include_directories(caldera_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
