// Records in one process's memory, for a cluster that lasts as long as that process.
#pragma once

#include <map>
#include <string>

#include "protocol/records.hpp"

namespace adhex::control {

/// The map itself, with the rules of a Transaction.
class RecordTable {
 public:
  std::vector<Record> load(const std::string& prefix) const;
  Committed commit(const Transaction& transaction);

 private:
  std::map<std::string, Record> records_;
  std::int64_t revision_ = 0;
};

class MemoryRecords final : public Records {
 public:
  /// Exactly one node of a cluster is its keeper. The others' records stay empty.
  MemoryRecords(Host& host, bool is_keeper) : host_(host), is_keeper_(is_keeper) {}

  bool is_keeper() const override { return is_keeper_; }
  void load(const std::string& prefix,
            std::function<void(std::optional<std::vector<Record>>)> done) override;
  void commit(Transaction transaction, std::function<void(Committed)> done) override;
  void set_view(const View& /*view*/) override {}
  RecordsHealth health() const override { return {.keepers = {host_.name()}}; }

 private:
  Host& host_;
  bool is_keeper_;
  RecordTable table_;
};

}  // namespace adhex::control
