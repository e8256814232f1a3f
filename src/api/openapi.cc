#include "api/openapi.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "api/assets.h"

namespace caldera::api {
namespace {

constexpr Parameter kIdempotencyKey{"Idempotency-Key", ParameterType::kString, false,
                                    "Requests with the same key take effect once"};

Json describe_value(const Parameter& parameter) {
  Json schema = {{"type", format_parameter_type(parameter.type)},
                 {"description", parameter.description}};
  if (parameter.type == ParameterType::kStringList) {
    schema["items"] = {{"type", "string"}};
  }
  if (parameter.type == ParameterType::kStringMap) {
    schema["additionalProperties"] = {{"type", "string"}};
  }
  return schema;
}

Json describe_parameter(const Parameter& parameter, std::string_view location) {
  return {{"name", parameter.name},
          {"in", location},
          {"required", parameter.is_required},
          {"schema", describe_value(parameter)}};
}

Json describe_body(std::span<const Parameter> parameters) {
  Json schema = {{"type", "object"}, {"additionalProperties", false}};
  for (const Parameter& parameter : parameters) {
    schema["properties"][parameter.name] = describe_value(parameter);
    if (parameter.is_required) {
      schema["required"].push_back(parameter.name);
    }
  }
  return {{"required", schema.contains("required")},
          {"content", {{kJsonContentType, {{"schema", schema}}}}}};
}

Json describe_response(std::string_view description, std::string_view schema) {
  Json response = {{"description", description}};
  if (!schema.empty()) {
    response["content"][schema == kMetricsSchema ? kMetricsContentType : kJsonContentType] = {
        {"schema", {{"$ref", fmt::format("#/components/schemas/{}", schema)}}}};
  }
  return response;
}

Json describe_operation(const Route& route) {
  Json operation = {{"operationId", route.operation_id}, {"summary", route.summary}};
  for (const std::string& name : route.get_path_variables()) {
    operation["parameters"].push_back(
        describe_parameter({name, ParameterType::kString, true, "Its name"}, "path"));
  }
  if (route.is_read_only()) {
    for (const Parameter& parameter : route.parameters) {
      operation["parameters"].push_back(describe_parameter(parameter, "query"));
    }
  } else {
    operation["parameters"].push_back(describe_parameter(kIdempotencyKey, "header"));
    if (!route.parameters.empty()) {
      operation["requestBody"] = describe_body(route.parameters);
    }
  }
  operation["responses"] = {{route.response_schema.empty() ? "204" : "200",
                             describe_response("Success", route.response_schema)},
                            {"default", describe_response("Failure", "Error")}};
  if (std::ranges::count(route.parameters, kReturnObject.name, &Parameter::name) != 0) {
    operation["responses"]["204"] = describe_response("Success, without the object", "");
  }
  return operation;
}

}  // namespace

Json make_openapi_document(std::span<const Route> routes) {
  Json document = {{"openapi", "3.1.0"},
                   {"info", {{"title", "Caldera"}, {"version", get_release_version()}}},
                   {"security", Json::array({{{"token", Json::array()}}})}};
  for (const Route& route : routes) {
    document["paths"][route.path][boost::to_lower_copy(std::string(route.method))] =
        describe_operation(route);
  }
  document["components"] = {
      {"securitySchemes", {{"token", {{"type", "http"}, {"scheme", "bearer"}}}}},
      {"schemas", Json::parse(kResponseSchemas)}};
  return document;
}

}  // namespace caldera::api
