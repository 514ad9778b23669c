#include "etcd/scrubber.hpp"

#include <spdlog/spdlog.h>

#include "etcd/log_check.hpp"

namespace adhex::etcd {
namespace {

/// The table itself remembers a record that fails its checksum. Other failures prove nothing.
Scrubber::Findings lap(const Folder& folder, const std::filesystem::path& member,
                       const std::shared_ptr<Table>& table) {
  const auto begun = std::chrono::steady_clock::now();
  Scrubber::Findings findings;
  try {
    findings.in_member = find_damage_in_log(member).value_or("");
    findings.in_own_files = folder.read().damaged;
    table->scrub();
  } catch (const std::exception& error) {
    spdlog::debug("records: a scrub ended early: {}", error.what());
  }
  if (findings.in_member.empty()) findings.took = std::chrono::steady_clock::now() - begun;
  return findings;
}

}  // namespace

Scrubber::Findings Scrubber::poll(const std::filesystem::path& member,
                                  std::shared_ptr<Table> table) {
  const auto now = Clock::now();
  if (!lap_.valid()) {
    if (now < due_) return {};
    member_ = member;
    lap_ = std::async(std::launch::async, lap, folder_, member, std::move(table));
  }
  if (lap_.wait_for(Duration{}) != std::future_status::ready) return {};
  const Findings findings = lap_.get();
  due_ = now + std::max<Clock::duration>(period_, 50 * findings.took);
  return member == member_ ? findings : Findings{};
}

}  // namespace adhex::etcd
