// The cluster's answers as JSON: one form for the command, the status page and Python.
#pragma once

#include <nlohmann/json.hpp>

#include <string_view>

#include "client/client.hpp"
#include "protocol/job_status.hpp"

namespace adhex::client {

using Json = nlohmann::ordered_json;

using formats::name_of;
std::string_view name_of(Member::State state);

Json to_json(const Accepted& accepted);
Json to_json(const JobSummary& job);
Json to_json(const JobStatus& status);
Json to_json(const ClusterStatus& cluster);
/// `verify`'s tests, and whether there were some and all hold.
Json to_json(const std::vector<Check>& checks);
/// A job's size and needs.
Json to_json(const formats::Prepared& prepared);

/// One line of ASCII. Bytes that are no UTF-8 become U+FFFD.
std::string to_text(const Json& value);

}  // namespace adhex::client
