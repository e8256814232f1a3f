# Each Spin model must pass an exhaustive search with the options of its line "// Verify: spin ...".
# Each macro that it tests with #ifdef or defined() disables a rule, and must violate an assertion.

# Spin writes its verifier into the working directory, so each test has its own.
function(add_model_test name model expected_output)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name})
  configure_file(${model} ${directory}/model.pml COPYONLY)
  add_test(NAME model.${name} COMMAND spin ${ARGN} model.pml WORKING_DIRECTORY ${directory})
  set_tests_properties(
    model.${name} PROPERTIES LABELS model PASS_REGULAR_EXPRESSION ${expected_output}
                             FAIL_REGULAR_EXPRESSION "depth too small|out of memory|MEMLIM")
endfunction()

file(GLOB models CONFIGURE_DEPENDS *.pml)
foreach(model IN LISTS models)
  cmake_path(GET model STEM name)
  file(READ ${model} text)
  if(NOT text MATCHES "// Verify: +spin ([^\n]*) ${name}.pml")
    message(FATAL_ERROR "${model} lacks the line \"// Verify: spin OPTIONS ${name}.pml\"")
  endif()
  separate_arguments(options UNIX_COMMAND ${CMAKE_MATCH_1})
  add_model_test(${name} ${model} "errors: 0" ${options})

  string(REGEX MATCHALL "(#ifn?def |defined\\()[A-Z_0-9]+" macros "${text}")
  list(TRANSFORM macros REPLACE ".*[ (]" "")
  list(REMOVE_DUPLICATES macros)
  foreach(macro IN LISTS macros)
    add_model_test(${name}.${macro} ${model} "assertion violated" -D${macro} ${options})
  endforeach()
endforeach()
