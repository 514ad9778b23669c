// What reading a job's files and its mask has yielded, kept for the job's next evaluation. The jobs
// that share one must have one grid, one mask and one folder. Any thread may use it.
#pragma once

#include <any>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/fork.hpp"
#include "formats/file_watch.hpp"

namespace adhex::formats {

class Memo {
 public:
  /// The files that its values come from.
  FileWatch& files() { return files_; }

  /// make(), or what that gave earlier under this key. `memo` may be null.
  template <class Make, class T = std::invoke_result_t<Make>>
  static T recall(Memo* memo, const std::string& key, const Make& make) {
    if (memo == nullptr) return make();
    if (const auto kept = memo->find(key)) return std::any_cast<T>(*kept);
    T made = make();
    if (memo->has_room_for(bytes_of(made))) memo->keep(key, made);
    return made;
  }

 private:
  /// Only the fields' values are counted.
  static std::uint64_t bytes_of(const std::vector<double>& values) { return 8 * values.size(); }
  static std::uint64_t bytes_of(const auto& /*other*/) { return 0; }

  std::shared_ptr<const std::any> find(const std::string& key);
  bool has_room_for(std::uint64_t bytes);
  void keep(const std::string& key, std::any value);

  ForkSafeMutex mutex_;
  FileWatch files_;
  std::map<std::string, std::shared_ptr<const std::any>> values_;
  std::uint64_t bytes_ = 0;
};

/// A memo is never emptied, since a job that is still reading an old file would fill it again.
class LatestMemo {
 public:
  /// A new one if a file of the last has changed.
  std::shared_ptr<Memo> get();

 private:
  ForkSafeMutex mutex_;
  std::shared_ptr<Memo> memo_ = std::make_shared<Memo>();
};

}  // namespace adhex::formats
