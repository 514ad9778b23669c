// The two calls of etcd that carry records, Range and Txn, in its own protocol buffers. The fields'
// numbers are those of etcd's rpc.proto.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::etcd {

/// Of the member that answers.
struct Header {
  std::int64_t revision = 0;
  std::int64_t term = 0;
};

struct Pair {
  std::string key;
  std::string value;
  std::int64_t revision = 0;  ///< At which it was last written.
};

struct RangeRequest {
  std::string from;
  std::string to;  ///< If it is empty, only `from` is read.
  std::int64_t limit = 0;
  std::int64_t revision = 0;  ///< 0 is the latest.
  bool as_held = false;       ///< The member answers by itself, so it may be behind.

  std::string encode() const;
};

struct Page {
  Header header;
  std::vector<Pair> pairs;
  bool has_more = false;

  static Page decode(std::string_view message);
};

/// Operations that are all done if all conditions hold, and otherwise none.
class Txn {
 public:
  /// A key that does not exist is at revision 0.
  Txn& if_at_revision(std::string_view key, std::int64_t revision);
  Txn& if_exists(std::string_view key);
  Txn& if_written(std::string_view key, std::int64_t times);

  Txn& put(std::string_view key, std::string_view value);
  Txn& erase(std::string_view from, std::string_view to);
  /// As the member has it.
  Txn& look_up(std::string_view key);

  std::size_t operations() const { return operations_; }
  const std::string& encode() const { return message_; }

  struct Reply {
    Header header;
    bool succeeded = false;
    std::vector<Pair> found;

    static Reply decode(std::string_view message);
  };

 private:
  std::string message_;
  std::size_t operations_ = 0;
};

}  // namespace adhex::etcd
