#include "client/recurring_inputs.hpp"

#include <set>

#include "model/observables/names.hpp"

namespace adhex::client {

RecurringInputs::RecurringInputs(const Job& job) {
  std::set<Hash> seen;
  for (const auto& [name, contents] : job.inputs) {
    for (const Hash& content : contents) {
      if (!seen.insert(content).second || name == model::mask_name) pieces_.try_emplace(content);
    }
  }
}

Bytes RecurringInputs::get(const Hash& content, const std::function<Bytes()>& fetch) {
  const auto found = pieces_.find(content);
  if (found == pieces_.end()) return fetch();
  std::optional<Bytes>& kept = found->second;
  std::unique_lock lock(mutex_);
  if (kept) return *kept;
  lock.unlock();
  Bytes bytes = fetch();
  lock.lock();
  if (!kept && bytes.size() <= room_) {
    room_ -= bytes.size();
    kept = bytes;
  }
  return bytes;
}

}  // namespace adhex::client
