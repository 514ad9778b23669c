#include "sim/flips.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace adhex::sim {
namespace {

constexpr std::size_t word_bytes = sizeof(Parity);

/// Whether this word of an array is a number of the model's, and no index, address or code.
bool is_value(std::string_view array, std::size_t part, std::size_t word, Parity bits) {
  if (array == "constants") return std::isnormal(std::bit_cast<double>(bits));
  if (array == "samples" || array == "seeds") return word % 3 != 0;
  if (array == "masses" || array == "accumulators") return part == 0;
  constexpr std::array of_indices{"lists",     "routes",      "stimuli",
                                  "receivers", "checkpoints", "signals' counts"};
  return std::ranges::count(of_indices, array) == 0;
}

}  // namespace

void Flip::strike() const { const_cast<std::byte*>(word)[bit / 8] ^= std::byte{1} << bit % 8; }

std::optional<Flip> draw_flip(const Arrays& arrays, Random& random, bool indices_too) {
  if (arrays.empty()) return std::nullopt;
  const model::Guarded& array = random.one_of(arrays);
  std::vector<const std::byte*> words;
  for (std::size_t part = 0; part < array.parts.size(); ++part) {
    for (std::size_t word = 0; word < array.parts[part].size() / word_bytes; ++word) {
      const auto bytes = array.parts[part].subspan(word * word_bytes, word_bytes);
      if (parity_of(bytes) != 0 &&
          (indices_too || is_value(array.name, part, word, parity_of(bytes))))
        words.push_back(bytes.data());
    }
  }
  if (words.empty()) return std::nullopt;
  return Flip{std::string(array.name), random.one_of(words), random.between(0, 63)};
}

FlipMoments::FlipMoments(const Moment& moment) {
  sweep::round_observer() = [this, moment](const sweep::ComputedRound& round) {
    if (outer_rounds_) outer_rounds_(round);
    moment(round.arrays);
  };
  sweep::registers_observer() = [this, moment](const Fields& registers) {
    if (outer_registers_) outer_registers_(registers);
    moment([&] {
      model::Guarded all{"registers"};
      for (const auto& [name, values] : registers) all.add(values);
      return Arrays{all};
    });
  };
}

FlipMoments::~FlipMoments() {
  sweep::round_observer() = outer_rounds_;
  sweep::registers_observer() = outer_registers_;
}

}  // namespace adhex::sim
