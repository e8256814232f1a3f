cmake_minimum_required(VERSION 3.25)
project(caldera VERSION 0.5.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "Caldera requires clang 19 or later: g++ 12 miscompiles coroutines. "
                      "Run scripts/build, or cmake --preset release.")
endif()

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
enable_testing()

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt
     bench/*/CMakeLists.txt)
foreach(module_file IN LISTS module_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/precompiled_headers.cmake)
