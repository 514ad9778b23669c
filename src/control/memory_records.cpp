#include "control/memory_records.hpp"

namespace adhex::control {

std::vector<Record> RecordTable::load(const std::string& prefix) const {
  std::vector<Record> found;
  for (auto at = records_.lower_bound(prefix);
       at != records_.end() && at->first.starts_with(prefix); ++at) {
    found.push_back(at->second);
  }
  return found;
}

Committed RecordTable::commit(const Transaction& transaction) {
  for (const auto& [key, revision] : transaction.conditions) {
    const auto record = records_.find(key);
    if (revision != (record == records_.end() ? 0 : record->second.revision)) {
      return {Committed::Status::conflict};
    }
  }
  ++revision_;
  for (const Record& put : transaction.puts) records_[put.key] = {put.key, put.value, revision_};
  for (const std::string& key : transaction.erases) records_.erase(key);
  return {Committed::Status::done, revision_};
}

void MemoryRecords::load(const std::string& prefix,
                         std::function<void(std::optional<std::vector<Record>>)> done) {
  auto found = is_keeper_ ? std::optional(table_.load(prefix)) : std::nullopt;
  host_.after({}, [done = std::move(done), found = std::move(found)] { done(found); });
}

void MemoryRecords::commit(Transaction transaction, std::function<void(Committed)> done) {
  const Committed committed = is_keeper_ ? table_.commit(transaction) : Committed{};
  host_.after({}, [done = std::move(done), committed] { done(committed); });
}

}  // namespace adhex::control
