#include "archive/names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace adhex::archive {
namespace {

/// In the order of Rank::Stage.
constexpr std::array<std::string_view, 3> stage_names{"inputs", "progress", "result"};

/// Takes the text up to the next '-' off the front of `text`, with that '-'.
std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find('-'));
  text.remove_prefix(std::min(text.size(), word.size() + 1));
  return word;
}

std::uint32_t take_number(std::string_view& text, int base = 10) {
  const std::string_view word = take_word(text);
  std::uint32_t number = 0;
  std::from_chars(word.begin(), word.end(), number, base);
  return number;
}

}  // namespace

std::string Stamp::text() const {
  return fmt::format("{}-{:06}-{:06}-{:02}-{:02}-{:08}-{:04}-{:08x}-{:06}",
                     stage_names.at(static_cast<std::size_t>(rank.stage)), rank.evaluations,
                     rank.coarse_runs, rank.beat, rank.dense_reruns, rank.steps, writer.generation,
                     writer.nonce, serial);
}

std::string Stamp::entry_name() const { return text() + ".entry"; }

std::string Stamp::pack_name(std::uint32_t packer, std::uint32_t part) const {
  return fmt::format("{}.{}.{}.pack", text(), packer, part);
}

std::string Stamp::distrust_name() const { return text() + ".distrust"; }

std::string Stamp::probe_name() const { return text() + ".probe"; }

std::optional<ObjectName> ObjectName::parse(std::string_view text) {
  std::string_view rest = text;
  const auto* const stage = std::ranges::find(stage_names, take_word(rest));
  if (stage == stage_names.end()) return std::nullopt;
  Stamp stamp{{static_cast<Rank::Stage>(stage - stage_names.begin())}};
  Rank& rank = stamp.rank;
  for (std::uint32_t* field : {&rank.evaluations, &rank.coarse_runs, &rank.beat, &rank.dense_reruns,
                               &rank.steps, &stamp.writer.generation})
    *field = take_number(rest);
  stamp.writer.nonce = take_number(rest, 16);
  stamp.serial = take_number(rest);
  if (!text.starts_with(stamp.text() + '.')) return std::nullopt;
  ObjectName name{std::string(text), stamp};
  if (text == stamp.entry_name()) name.kind = Kind::entry;
  if (text == stamp.distrust_name()) name.kind = Kind::distrust;
  return name;
}

}  // namespace adhex::archive
