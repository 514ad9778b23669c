#include "queues/forgotten.hpp"

namespace adhex::queues {

Record Forgotten::add(JobId after, JobId last) {
  recorded_.ranges.emplace_back(after, last);
  return control::to_record(control::keys::forgotten, recorded_);
}

bool Forgotten::contains(JobId id) const {
  const auto holds = [id](const auto& range) { return id > range.first && id <= range.second; };
  return std::ranges::any_of(recorded_.ranges, holds) && !recorded_.removed.contains(id);
}

void Forgotten::remove(JobId id) {
  recorded_.removed.insert(id);
  noticed_.erase(id);
  recorder_.change({{control::to_record(control::keys::forgotten, recorded_)}});
}

void Forgotten::notice(JobId id) {
  if (contains(id)) noticed_.insert(id);
}

bool Forgotten::may_name_inputs() const {
  constexpr Duration all_nodes_reviewed = 10min;
  return !noticed_.empty() ||
         (!recorded_.ranges.empty() && host_.now() - since_ < all_nodes_reviewed);
}

}  // namespace adhex::queues
