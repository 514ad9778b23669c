#include "halo/miss_packing.hpp"

#include <vector>

namespace adhex::halo {
namespace {

struct CodeSizes {
  std::uint32_t words;  ///< Of each lane.
  std::uint32_t notes;
};

}  // namespace

/// The room is used again and again, so it stays in the processor's cache.
MissWriter::MissWriter(std::size_t groups, std::size_t notes) {
  thread_local std::pair<Bytes, char*> room;
  const std::size_t word_bytes = groups * sizeof(Misses) + sizeof pending_;
  const std::size_t bytes = word_bytes + groups + notes;
  if (room.first.size() < bytes) room = Bytes::allocate<char>(bytes);
  words_ = first_word_ = room.second;
  notes_ = first_note_ = room.second + word_bytes;
}

Bytes MissWriter::finish(const Bytes& appended) {
  if (fill_ > 0) {
    std::memcpy(words_, pending_, sizeof pending_);
    words_ += sizeof pending_;
  }
  const CodeSizes sizes{static_cast<std::uint32_t>((words_ - first_word_) / sizeof pending_),
                        static_cast<std::uint32_t>(notes_ - first_note_)};
  auto [code, next] =
      Bytes::allocate<char>(words_ - first_word_ + sizes.notes + appended.size() + sizeof sizes);
  next = std::copy(first_note_, notes_, std::copy(first_word_, words_, next));
  std::memcpy(std::ranges::copy(appended.view(), next).out, &sizes, sizeof sizes);
  return code;
}

MissReader::MissReader(const Bytes& code, Bytes& appended) : words_(code.data()) {
  CodeSizes sizes{};
  if (code.size() < sizeof sizes) throw_malformed();
  const std::size_t end = code.size() - sizeof sizes;
  std::memcpy(&sizes, code.data() + end, sizeof sizes);
  const std::size_t own = sizes.words * word_bytes + sizes.notes;
  if (own > end) throw_malformed();
  bits_ = std::size_t{32} * sizes.words;
  end_ = words_ + own;
  notes_ = end_ - sizes.notes;
  if (own < end) appended = code.slice(own, end - own);
}

void MissReader::finish() const {
  if (notes_ != end_ || bit_ + 32 <= bits_) throw_malformed();
}

}  // namespace adhex::halo
