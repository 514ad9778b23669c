// Keeps the inputs that a result's writer asks for again and again, so that each is fetched once:
// the masks, and a piece that many blocks share, such as a uniform first guess.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "protocol/job.hpp"

namespace adhex::client {

class RecurringInputs {
 public:
  explicit RecurringInputs(const Job& job);

  /// Any thread may call it.
  Bytes get(const Hash& content, const std::function<Bytes()>& fetch);

 private:
  std::mutex mutex_;
  std::map<Hash, std::optional<Bytes>> pieces_;
  std::size_t room_ = std::size_t{128} << 20;
};

}  // namespace adhex::client
