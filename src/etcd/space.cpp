#include "etcd/space.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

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

/// With `physical` it waits until the room is free.
void drop_history(Gateway& gateway, std::int64_t revision, bool physical) {
  const Json request = {{"revision", std::to_string(revision)}, {"physical", physical}};
  try {
    gateway.call("kv/compaction", request, physical ? rewrite_timeout : 1s);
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
  drop_history(gateway, number_at(status.at("header"), "revision"), true);
  gateway.call("maintenance/defragment", Json::object(), rewrite_timeout);
  lower_alarms(gateway);
}

void History::trim(Gateway& gateway) {
  const Json status = status_of(gateway);
  const std::int64_t revision = note(number_at(status.at("header"), "revision"),
                                     number_at(status, "dbSizeInUse"), Clock::now());
  if (revision > 0) drop_history(gateway, revision, false);
}

/// A read in many pages needs its revision to the end. So a revision stays until half as much has
/// been written as there was to read, which takes longer than reading it all.
std::int64_t History::note(std::int64_t revision, std::int64_t bytes_in_use,
                           Clock::time_point now) {
  constexpr std::int64_t least_bytes = std::int64_t{1} << 20;  // Well within reserve_growth().
  constexpr Duration least_age = 10s;
  grown_ += std::max<std::int64_t>(bytes_in_use - std::exchange(bytes_in_use_, bytes_in_use), 0);
  mark_.bytes_in_use = std::min(mark_.bytes_in_use, bytes_in_use);  // The rest was old revisions.
  if (grown_ < std::max(least_bytes, mark_.bytes_in_use / 2) || now - mark_.at < least_age)
    return 0;
  grown_ = 0;
  return std::exchange(mark_, {revision, bytes_in_use, now}).revision;
}

}  // namespace adhex::etcd
