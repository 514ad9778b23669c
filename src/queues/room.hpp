// What each user's jobs take of the records. The last quarter is for users who hold little, so that
// nobody can keep the others out.
#pragma once

#include <map>
#include <string>

#include "control/stored.hpp"

namespace adhex::queues {

class Room {
 public:
  void add(const control::JobRecord& record) { count(record, 1); }
  void subtract(const control::JobRecord& record) { count(record, -1); }
  /// Throws a Failure if a limit leaves no room for one more job, of so many bytes.
  void check(const std::string& user, std::uint64_t bytes) const;

 private:
  struct Use {
    std::uint64_t jobs = 0;
    std::uint64_t bytes = 0;
    std::uint64_t unfinished = 0;
  };
  void count(const control::JobRecord& record, int sign);
  bool has_reserve_for(std::uint64_t bytes) const;

  Use all_;
  std::map<std::string, Use> users_;
};

}  // namespace adhex::queues
