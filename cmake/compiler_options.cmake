set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")
set(CMAKE_CXX_FLAGS_SANITIZE "-O1 -gline-tables-only -DNDEBUG -D_GLIBCXX_ASSERTIONS")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Wimplicit-fallthrough -Werror
                    -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/= -ffile-prefix-map=../../=)
add_link_options(-fuse-ld=lld)

# With these settings, checkouts in different directories share ccache's results. ccache passes
# relative paths to the compiler, hence the second -ffile-prefix-map.
if(CMAKE_CXX_COMPILER_LAUNCHER STREQUAL "ccache")
  list(PREPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR}
       CCACHE_NOHASHDIR=1 CCACHE_PCH_EXTSUM=1 CCACHE_SLOPPINESS=pch_defines,time_macros)
endif()

# CMake's default also names the header, by an absolute path that ccache 4.7 does not rewrite.
# add_precompiled_header() names it by a relative one.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)
# The default prologue makes precompiled headers system headers, which suppresses their warnings.
set(CMAKE_PCH_PROLOGUE "#pragma once")

set(CALDERA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
if(CALDERA_SANITIZERS)
  add_compile_options(-fsanitize=${CALDERA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CALDERA_SANITIZERS})
endif()
