#include "archive/cluster/removals.hpp"

namespace adhex::archive {

namespace keys = control::keys;

void Removals::load(const Record& record) {
  folders_[keys::id_in(record.key)] = control::from_record<Bytes>(record).view();
}

void Removals::add(const control::JobRecord& record) {
  const JobId id = record.summary.id;
  const std::string& folder = folders_[id] = folder_of(record);
  recorder_.change({{control::to_record(keys::of(keys::removal, id), Bytes::copy(folder))}});
}

void Removals::forget_if(const std::function<bool(JobId)>& is_in_heads) {
  std::erase_if(folders_, [&](const auto& removal) {
    if (!is_in_heads(removal.first)) return false;
    recorder_.change({{}, {keys::of(keys::removal, removal.first)}});
    return true;
  });
}

bool Removals::has(const std::string& folder) const {
  const auto found = folders_.find(job_in(folder));
  return found != folders_.end() && found->second == folder;
}

}  // namespace adhex::archive
