#include "halo/bit_packing.hpp"

#include <algorithm>
#include <vector>

#include "halo/unsound.hpp"

namespace adhex::halo {
namespace {

using Count = std::uint32_t;

}  // namespace

void throw_malformed() { throw Unsound("coded values could not be decoded"); }

/// The room is used again and again, so it stays in the processor's cache.
Packer::Packer(std::size_t groups, std::size_t notes) {
  thread_local std::vector<char> room;
  const std::size_t word_bytes = groups * sizeof(Group) + sizeof(Words);
  if (room.size() < word_bytes + groups + notes) room.resize(word_bytes + groups + notes);
  words_ = first_word_ = room.data();
  notes_ = first_note_ = room.data() + word_bytes;
}

/// The last word is there even if it is empty, so that a reader needs no branch.
Bytes Packer::finish() {
  std::memcpy(words_, &pending_, sizeof pending_);
  words_ += sizeof pending_;
  const auto notes = static_cast<Count>(notes_ - first_note_);
  const auto [code, first] = Bytes::allocate<char>(words_ - first_word_ + notes + sizeof notes);
  char* end = std::copy(first_note_, notes_, std::copy(first_word_, words_, first));
  std::memcpy(end, &notes, sizeof notes);
  return code;
}

Unpacker::Unpacker(const Bytes& code) {
  Count notes = 0;
  if (code.size() < sizeof(Words) + sizeof notes) throw_malformed();
  end_ = code.data() + code.size() - sizeof notes;
  std::memcpy(&notes, end_, sizeof notes);
  if (notes > code.size() - sizeof(Words) - sizeof notes) throw_malformed();
  words_ = code.data();
  notes_ = end_ - notes;
  last_word_ = notes_ - sizeof(Words);
}

void Unpacker::expect(std::size_t groups) const {
  if (std::cmp_greater(groups, end_ - notes_)) throw_malformed();
  std::size_t bits = fill_;
  unsigned widest = 0;
  for (const char note : std::span(notes_, groups)) {
    const unsigned width = static_cast<unsigned char>(note);
    bits += std::size_t{2} * width;
    widest = std::max(widest, width);
  }
  if (widest > 64 || std::cmp_greater(bits / 64 * sizeof(Words), last_word_ - words_))
    throw_malformed();
}

unsigned char Unpacker::peek() const {
  if (notes_ == end_) throw_malformed();
  return *notes_;
}

void Unpacker::read_note(void* bytes, std::size_t count) {
  if (std::cmp_greater(count, end_ - notes_)) throw_malformed();
  std::memcpy(bytes, notes_, count);
  notes_ += count;
}

void Unpacker::finish() const {
  if (notes_ != end_ || words_ != last_word_) throw_malformed();
}

}  // namespace adhex::halo
