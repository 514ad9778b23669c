#include "etcd/log_check.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <boost/crc.hpp>

#include <chrono>
#include <thread>
#include <utility>

#include "base/descriptor.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;

using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

constexpr std::uint64_t largest_entry = std::uint64_t{64} << 20;
/// The type of the entry that begins a file, and carries on the checksum of the file before.
constexpr std::uint64_t checksum_entry = 4;

/// etcd's walpb.Record. Its checksum is of all the log's data so far.
struct Entry {
  std::uint64_t type = 0;
  std::uint64_t checksum = 0;
  std::string_view data;
};

/// What Crc32c must start from to carry on after `checksum`.
std::uint32_t remainder_of(std::uint32_t checksum) {
  std::uint32_t reflected = 0;
  for (int bit = 0; bit < 32; ++bit) reflected |= ((checksum >> bit) & 1U) << (31 - bit);
  return ~reflected;
}

/// Takes a Protocol Buffers tag and the number after it.
std::optional<std::uint64_t> take_field(std::string_view& bytes, char tag) {
  if (!bytes.starts_with(tag)) return std::nullopt;
  std::uint64_t number = 0;
  for (std::size_t at = 1; at < std::min<std::size_t>(bytes.size(), 11); ++at) {
    const auto byte = static_cast<unsigned char>(bytes[at]);
    number |= std::uint64_t{byte & 0x7fU} << (7 * (at - 1));
    if (byte < 0x80) {
      bytes.remove_prefix(at + 1);
      return number;
    }
  }
  return std::nullopt;
}

std::optional<Entry> parse_entry(std::string_view bytes) {
  const auto type = take_field(bytes, '\x08');
  const auto checksum = take_field(bytes, '\x10');
  const std::uint64_t size = take_field(bytes, '\x1a').value_or(0);
  if (!type || !checksum || size != bytes.size()) return std::nullopt;
  return Entry{*type, *checksum, bytes};
}

/// Follows one file's entries, each of which has its size and padding in eight bytes before it.
class Reader {
 public:
  explicit Reader(const Descriptor& file) : file_(file) {}

  std::uint64_t offset() const { return offset_; }
  bool at_end() const { return at_end_; }

  /// Returns false, and stays where it is, unless the next entry is sound or the log ends.
  bool advance() {
    std::uint64_t frame = 0;
    const ssize_t count = ::pread(file_.get(), &frame, sizeof frame, static_cast<off_t>(offset_));
    if (count < 0) return false;
    if (frame == 0) return at_end_ = true;
    const std::uint64_t size = frame << 8 >> 8;
    const std::uint64_t padding = (8 - size % 8) % 8;
    if (size > largest_entry || frame >> 56 != (padding == 0 ? 0 : 0x80 | padding)) return false;
    bytes_.resize(size);
    const auto start = static_cast<off_t>(offset_ + sizeof frame);
    if (std::cmp_not_equal(::pread(file_.get(), bytes_.data(), size, start), size)) return false;
    const auto entry = parse_entry(bytes_);
    if (!entry || !take(*entry)) return false;
    offset_ += sizeof frame + size + padding;
    return true;
  }

 private:
  bool take(const Entry& entry) {
    Crc32c sum = sum_;
    if (offset_ == 0) {
      if (entry.type != checksum_entry) return false;
      sum.reset(remainder_of(static_cast<std::uint32_t>(entry.checksum)));
    } else if (entry.type == 0 || entry.type == checksum_entry || entry.type > last_type) {
      return false;
    }
    sum.process_bytes(entry.data.data(), entry.data.size());
    if (sum.checksum() != entry.checksum) return false;
    sum_ = sum;
    return true;
  }

  static constexpr std::uint64_t last_type = 5;
  const Descriptor& file_;
  std::uint64_t offset_ = 0;
  bool at_end_ = false;
  Crc32c sum_;
  std::string bytes_;
};

/// An entry that is being written fails too, so only one that goes on failing counts.
std::optional<std::uint64_t> first_bad_offset(const Descriptor& file) {
  constexpr int tries = 10;
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // To read the disk, not its cache.
  Reader reader(file);
  for (int failures = 0; !reader.at_end();) {
    failures = reader.advance() ? 0 : failures + 1;
    if (failures == tries) return reader.offset();
    if (failures > 0) std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_damage_in_log(const fs::path& member) {
  for (const fs::directory_entry& entry : fs::directory_iterator(member / "member/wal")) {
    if (entry.path().extension() != ".wal") continue;
    const Descriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) continue;  // etcd removes old files.
    if (const auto offset = first_bad_offset(file)) {
      return fmt::format("{} is damaged at byte {}", entry.path().native(), *offset);
    }
  }
  return std::nullopt;
}

}  // namespace adhex::etcd
