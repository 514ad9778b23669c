// What reading a job's files and its mask has yielded, kept for the job's next evaluation. The jobs
// that share one must have one grid, one mask and one folder. Any thread may use it.
#pragma once

#include <any>
#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/fork.hpp"

namespace adhex::formats {

class Memo {
 public:
  /// To call before the file is read.
  void watch(const std::filesystem::path& file);
  /// Forgets everything if a watched file has been written, replaced or removed.
  void refresh();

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
  /// Its device, inode, size, and the times of its last changes.
  using Signature = std::array<std::int64_t, 5>;
  static Signature signature_of(const std::filesystem::path& file);

  /// Only the fields' values are counted.
  static std::uint64_t bytes_of(const std::vector<double>& values) { return 8 * values.size(); }
  static std::uint64_t bytes_of(const auto& /*other*/) { return 0; }

  std::shared_ptr<const std::any> find(const std::string& key);
  bool has_room_for(std::uint64_t bytes);
  void keep(const std::string& key, std::any value);

  ForkSafeMutex mutex_;
  std::map<std::filesystem::path, Signature> files_;
  std::map<std::string, std::shared_ptr<const std::any>> values_;
  std::uint64_t bytes_ = 0;
};

}  // namespace adhex::formats
