# Defines the library caldera_NAME from every .cc and .proto file in and below the current
# directory. The remaining arguments are the libraries that it depends on.
function(add_caldera_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS *.proto)
  add_library(caldera_${name} STATIC ${sources})
  target_link_libraries(caldera_${name} PUBLIC ${ARGN})
  foreach(schema IN LISTS schemas)
    add_schema(caldera_${name} ${schema})
  endforeach()
endfunction()

# Compiles the protobuf schema at the absolute path `schema` into `target`.
function(add_schema target schema)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
  cmake_path(REMOVE_EXTENSION stem)
  set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${schema}
    DEPENDS ${schema})
  set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w)
  target_sources(${target} PRIVATE ${outputs})
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf-lite)
endfunction()
