#include "etcd/space.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration rewrite_timeout = 1min;
constexpr std::int64_t tolerable_waste = quota_bytes / 32;

Json status_of(Gateway& gateway) {
  return gateway.call("maintenance/status", Json::object(), call_timeout);
}

/// The size counts too, since another member may lower the alarm that this one has raised.
bool is_pressed(const Json& status) {
  return number_at(status, "dbSize") > quota_bytes / 4 * 3 ||
         status.value("errors", Json::array()).dump().find("NOSPACE") != std::string::npos;
}

void drop_history(Gateway& gateway, const Json& status) {
  const Json request = {{"revision", status.at("header").at("revision")}, {"physical", true}};
  try {
    gateway.call("kv/compaction", request, rewrite_timeout);
  } catch (const Failure& failure) {
    // As it does if another member has dropped the same revisions.
    spdlog::debug("records: etcd refuses a compaction: {}", failure.what());
  }
}

/// Those of all members, since a dead one can't lower its own.
void lower_alarms(Gateway& gateway) {
  const Json raised = gateway.call("maintenance/alarm", {{"action", "GET"}}, call_timeout);
  for (Json alarm : raised.value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm["alarm"] == "NOSPACE") gateway.call("maintenance/alarm", alarm, call_timeout);
  }
}

}  // namespace

void shrink_if_wasteful(Gateway& gateway) {
  const Json status = status_of(gateway);
  const std::int64_t used = number_at(status, "dbSizeInUse");
  if (number_at(status, "dbSize") - used > std::max(used, tolerable_waste)) {
    gateway.call("maintenance/defragment", Json::object(), rewrite_timeout);
  }
}

void relieve_quota(Gateway& gateway) {
  const Json status = status_of(gateway);
  if (!is_pressed(status)) return;
  spdlog::warn("records: etcd is at its quota, so its old revisions are dropped");
  drop_history(gateway, status);
  gateway.call("maintenance/defragment", Json::object(), rewrite_timeout);
  lower_alarms(gateway);
}

}  // namespace adhex::etcd
