// A copy of a piece, in memory and as a file. The format is in docs/operating.md.
//
// The checksum is taken once, from the bytes that were put, and travels with every copy. It is
// checked after every read, write and download, so damage is never passed on or counted as a copy.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "store/store.hpp"

namespace adhex::store {

/// A piece crosses the network in chunks, so that other traffic passes in between.
inline constexpr std::size_t chunk_size = std::size_t{512} << 10;

struct Copy {
  Worth worth = Worth::recomputable;
  Hash sum;
  /// At least one. They go from the network to the disk as they came, without being joined.
  std::vector<Bytes> chunks;
  /// It is from before there were lives. Its files name none, so that its release can read them.
  bool lifeless = false;
  ADHEX_FIELDS(worth, sum, chunks, lifeless)

  std::size_t size() const;

  static Copy of(const Bytes& bytes, const Hash& sum, Worth worth);

  // These may read all the bytes: call them through process().
  bool is_sound_copy_of(const PieceId& id) const;
  Bytes joined() const;
};

/// Named for the format's version, so that no version takes another's files for damaged ones.
inline const std::string pieces_folder = "pieces-1";

/// A file's name says all that the index needs, so a node starts without reading its files.
struct FileName {
  PieceId id;
  Worth worth = Worth::recomputable;
  std::uint64_t life = 0;  ///< The ClusterLife's id; 0 in files from before there were any.

  std::string text() const;
  static std::optional<FileName> parse(std::string_view text);
};

std::vector<Bytes> to_file(const PieceId& id, const Copy& copy);
/// Whether these parts, which to_file() gave, would still make a sound copy. It reads them all.
bool is_sound_file(const PieceId& id, std::span<const Bytes> parts);
/// Nothing unless `file` is a sound copy of the piece.
std::optional<Copy> from_file(const PieceId& id, const Bytes& file);
/// Nothing unless a later release has written the file.
std::optional<std::uint32_t> newer_format_of(const Bytes& file);

/// Runs `work`, which passes over `size` bytes, and later `done`. Unless the bytes are few, it
/// keeps `work` off the event thread.
void process_bytes(Host& host, std::size_t size, Callback work, Callback done);

/// As process_bytes(), with what `work` returns passed on to `done`.
template <class Work, class Done>
void process(Host& host, std::size_t size, Work work, Done done) {
  const auto result = std::make_shared<decltype(work())>();
  process_bytes(
      host, size, [result, work = std::move(work)] { *result = work(); },
      [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

/// Gives `done` the checksum() of `bytes`, through process().
void take_checksum(Host& host, const Bytes& bytes, std::function<void(const Hash&)> done);

}  // namespace adhex::store
