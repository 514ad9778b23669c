#include "store/copy.hpp"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "base/codec.hpp"
#include "base/pages.hpp"
#include "base/planted.hpp"

namespace adhex::store {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::size_t few_bytes = std::size_t{128} << 10;
constexpr double bytes_processed_per_second = 2e9;

/// It follows the piece's bytes, which so keep the alignment of the buffer that they are read into.
struct Label {
  std::uint32_t version = format_version;
  PieceId id;
  Worth worth = Worth::recomputable;
  Hash sum;
  ADHEX_FIELDS(version, id, worth, sum)
};

/// The file's last bytes.
struct Tail {
  std::uint64_t label_size;
  std::uint64_t label_sum;
};

/// Takes the text before `separator`, and the separator, off the front of `text`.
std::string_view take(std::string_view& text, char separator) {
  const std::string_view front = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), front.size() + 1));
  return front;
}

std::string_view after(std::string_view text, char mark) {
  take(text, mark);
  return text;
}

template <class Number>
void read_number(std::string_view digits, Number& number, int base = 10) {
  std::from_chars(digits.data(), digits.data() + digits.size(), number, base);
}

std::string suffix(char mark, std::uint64_t number) {
  return number == 0 ? "" : fmt::format("{}{:016x}", mark, number);
}

std::string sum_suffix(const std::string& sum) {
  std::string text = sum.empty() ? "" : "=";
  for (const char byte : sum) text += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return text;
}

/// From the pairs of hex digits that `text` begins with.
std::string read_sum(std::string_view text) {
  std::string sum;
  for (text = text.substr(0, text.find_first_of("+@-")); text.size() >= 2; text.remove_prefix(2)) {
    unsigned char byte = 0;
    read_number(text.substr(0, 2), byte, 16);
    sum += static_cast<char>(byte);
  }
  return sum;
}

std::vector<Bytes> cut_into_chunks(const Bytes& bytes) {
  std::vector<Bytes> chunks;
  for (std::size_t first = 0; first == 0 || first < bytes.size(); first += chunk_size) {
    chunks.push_back(bytes.slice(first, std::min(chunk_size, bytes.size() - first)));
  }
  return chunks;
}

/// The checksum() of the chunks, were they joined.
Hash checksum_of(const std::vector<Bytes>& chunks) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  ADHEX_CHECK(XXH3_128bits_reset(state.get()) == XXH_OK);
  for (const Bytes& chunk : chunks) XXH3_128bits_update(state.get(), chunk.data(), chunk.size());
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  return {hash.high64, hash.low64};
}

/// All that a later format is sure to share with this one.
struct LabelVersion {
  std::uint32_t version = 0;
  ADHEX_FIELDS(version)
};

/// Nothing unless it passes its checksum.
std::optional<Bytes> label_in(const Bytes& file) {
  if (file.size() < sizeof(Tail)) return std::nullopt;
  const std::size_t label_end = file.size() - sizeof(Tail);
  const Tail tail = file.slice(label_end, sizeof(Tail)).to_vector<Tail>().front();
  if (tail.label_size > label_end) return std::nullopt;
  const Bytes encoded = file.slice(label_end - tail.label_size, tail.label_size);
  return checksum(encoded.view()).low == tail.label_sum ? std::optional(encoded) : std::nullopt;
}

/// Nothing unless the chunks and their `encoded` label are a sound copy of the piece.
std::optional<Copy> labelled_copy(const PieceId& id, const Bytes& encoded,
                                  std::vector<Bytes> chunks) {
  if (decode<LabelVersion>(encoded).version != format_version) return std::nullopt;
  const auto label = decode<Label>(encoded);
  const Copy copy{label.worth, label.sum, std::move(chunks)};
  if (label.id != id || !copy.is_sound_copy_of(id)) return std::nullopt;
  return copy;
}

}  // namespace

std::size_t Copy::size() const {
  std::size_t total = 0;
  for (const Bytes& chunk : chunks) total += chunk.size();
  return total;
}

Copy Copy::of(const Bytes& bytes, const Hash& sum, Worth worth) {
  return {worth, sum, cut_into_chunks(bytes)};
}

bool Copy::is_sound_copy_of(const PieceId& id) const {
  return (id.admits(sum) || planted("name-is-trusted")) &&
         (planted("skip-checksum") || checksum_of(chunks) == sum);
}

Bytes Copy::joined() const {
  const auto apart = [](const Bytes& a, const Bytes& b) { return a.data() + a.size() != b.data(); };
  if (std::ranges::adjacent_find(chunks, apart) == chunks.end()) {
    return {std::make_shared<std::vector<Bytes>>(chunks), chunks.front().data(), size()};
  }
  const auto pages = std::make_shared<Pages>(size() / sizeof(double) + 1);
  auto* end = reinterpret_cast<char*>(pages->data());
  for (const Bytes& chunk : chunks) end = std::copy_n(chunk.data(), chunk.size(), end);
  return {pages, pages->data(), size()};
}

// The marks follow a number, so that a build which knows none can't parse the name, and leaves it.
std::string FileName::text() const {
  const std::string of_life = suffix('@', life);
  if (id.is_input()) {
    return fmt::format("{}/input-{:016x}-{:016x}{}", pieces_folder, id.content.high, id.content.low,
                       of_life);
  }
  ADHEX_CHECK((id.item.name + id.home).find('/') == std::string::npos);
  return fmt::format("{}/{}-{}-{}-{}-{}-{}{}{}{}-{}", pieces_folder,
                     worth == Worth::precious ? "precious" : "checkpoint", id.item.job,
                     id.item.epoch, id.item.save, id.item.name, id.block, sum_suffix(id.sum),
                     suffix('+', id.nonce), of_life, id.home);
}

std::optional<FileName> FileName::parse(std::string_view text) {
  std::string_view rest = text;
  take(rest, '/');
  const std::string_view kind = take(rest, '-');
  FileName name{.worth = kind == "checkpoint" ? Worth::recomputable : Worth::precious};
  read_number(after(text, '@'), name.life, 16);
  read_number(after(text, '+'), name.id.nonce, 16);
  if (kind == "input") {
    read_number(take(rest, '-'), name.id.content.high, 16);
    read_number(rest, name.id.content.low, 16);
  } else {
    read_number(take(rest, '-'), name.id.item.job);
    read_number(take(rest, '-'), name.id.item.epoch);
    read_number(take(rest, '-'), name.id.item.save);
    name.id.item.name = take(rest, '-');
    const std::string_view block = take(rest, '-');
    read_number(block, name.id.block);
    name.id.sum = read_sum(after(block, '='));
    name.id.home = rest;
  }
  if (std::ranges::count(text, '/') != 1 || name.text() != text) return std::nullopt;
  return name;
}

std::vector<Bytes> to_file(const PieceId& id, const Copy& copy) {
  const Bytes label = encode(Label{.id = id, .worth = copy.worth, .sum = copy.sum});
  const Bytes tail = Bytes::adopt(std::vector{Tail{label.size(), checksum(label.view()).low}});
  std::vector<Bytes> parts = copy.chunks;
  parts.push_back(Bytes::copy(std::string(label.view()).append(tail.view())));
  return parts;
}

bool is_sound_file(const PieceId& id, std::span<const Bytes> parts) {
  const std::optional<Bytes> label = label_in(parts.back());
  return label && labelled_copy(id, *label, {parts.begin(), parts.end() - 1});
}

std::optional<Copy> from_file(const PieceId& id, const Bytes& file) {
  const std::optional<Bytes> label = label_in(file);
  if (!label) return std::nullopt;
  const std::size_t size = file.size() - sizeof(Tail) - label->size();
  return labelled_copy(id, *label, cut_into_chunks(file.slice(0, size)));
}

std::optional<std::uint32_t> newer_format_of(const Bytes& file) {
  const std::optional<Bytes> encoded = label_in(file);
  const std::uint32_t version = encoded ? decode<LabelVersion>(*encoded).version : 0;
  return version > format_version ? std::optional(version) : std::nullopt;
}

void process_bytes(Host& host, std::size_t size, Callback work, Callback done) {
  if (size <= few_bytes) {
    work();
    host.after({}, std::move(done));
    return;
  }
  host.compute({.work = std::move(work),
                .done = [done = std::move(done)](Duration /*spent*/) { done(); },
                .cost = static_cast<double>(size) / bytes_processed_per_second});
}

void take_checksum(Host& host, const Bytes& bytes, std::function<void(const Hash&)> done) {
  process(
      host, bytes.size(), [bytes] { return checksum(bytes.view()); }, std::move(done));
}

}  // namespace adhex::store
