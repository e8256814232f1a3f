set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")
set(CMAKE_CXX_FLAGS_SANITIZE "-O1 -gline-tables-only -DNDEBUG -D_GLIBCXX_ASSERTIONS")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Wimplicit-fallthrough -Werror
                    -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld)

set(CALDERA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
if(CALDERA_SANITIZERS)
  add_compile_options(-fsanitize=${CALDERA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CALDERA_SANITIZERS})
endif()
