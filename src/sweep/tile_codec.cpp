#include "sweep/tile_codec.hpp"

#include <algorithm>
#include <limits>

#include "band/tiles.hpp"
#include "halo/lattice.hpp"
#include "halo/unsound.hpp"

namespace adhex::sweep {
namespace {

constexpr int tile_side = band::tile_side;
constexpr std::size_t tile_rows = std::size_t{tile_side} * tile_side;
constexpr std::size_t tile_values = tile_rows * halo::lane_count;
static_assert(tile_side == halo::lane_count);

struct [[gnu::packed]] TileHead {
  std::int16_t exponent;
  std::uint8_t orders[2];  ///< Of the differences along y and along x.
};

template <class V>
class TileCoder {
 public:
  void encode(std::span<const double> values, std::span<const double> guesses,
              std::optional<int> exponent, halo::Packer& out) {
    head_ = {static_cast<std::int16_t>(exponent.value_or(as_bits)), {0, 0}};
    for_each_integer(values, [](Words& word, const Words& value) { word = value; });
    for_each_integer(guesses, [](Words& word, const Words& guess) { word -= guess; });
    for (std::array pays{true, true}; pays[0] || pays[1];) {
      for (const int axis : {0, 1}) {
        pays[axis] = pays[axis] && difference_pays(axis);
        if (pays[axis]) difference(axis);
      }
    }
    halo::Packer packer = out;
    packer.note(&head_, sizeof head_);
    for (std::size_t group = 0; group < halo::groups_of(values.size()); ++group) {
      typename V::Group some;
#pragma GCC unroll 8
      for (std::size_t i = 0; i < V::in_group; ++i) some[i] = words_[group * V::in_group + i];
      packer.put<V>(some);
    }
    out = packer;
  }

  void decode(halo::Unpacker& in, std::span<double> values, std::span<const double> guesses) {
    in.read_note(&head_, sizeof head_);
    const bool in_steps = head_.exponent != as_bits;
    if ((in_steps && std::abs(head_.exponent) > halo::Lattice::widest_exponent) ||
        head_.orders[0] >= tile_side || head_.orders[1] >= tile_side) {
      throw halo::Unsound("a checkpoint could not be decoded");
    }
    in.expect(halo::groups_of(values.size()));
    halo::Unpacker unpacker = in;
    for (std::size_t group = 0; group < tile_rows / 2; ++group) {
      typename V::Group some{};
      if (group < halo::groups_of(values.size())) unpacker.get<V>(some);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < V::in_group; ++i) words_[group * V::in_group + i] = some[i];
    }
    in = unpacker;
    for (const int axis : {0, 1}) {
      while (head_.orders[axis] > 0) sum(axis);
    }
    for_each_integer(guesses, [](Words& word, const Words& guess) { word += guess; });
    for (std::size_t i = 0; i < count && in_steps; ++i) {
      typename V::Doubles steps;
      halo::to_doubles(steps, words_[i]);
      words_[i] = Words(steps * halo::power_of_two(head_.exponent));
    }
    std::memcpy(values.data(), words_, values.size_bytes());
  }

 private:
  using Words = typename V::Words;
  static constexpr std::size_t count = tile_values / V::lanes;
  static constexpr std::int16_t as_bits = std::numeric_limits<std::int16_t>::min();

  /// Calls visit(some of words_, those of the values as integers), unless there are no values.
  void for_each_integer(std::span<const double> values, const auto& visit) {
    if (values.empty()) return;
    const bool in_steps = head_.exponent != as_bits;
    const double scale = halo::power_of_two(in_steps ? -head_.exponent : 0);
    for (std::size_t i = 0; i < count; ++i) {
      typename V::Doubles some;
      halo::load(some, values, i * V::lanes);
      auto integers = Words(some);
      if (in_steps) halo::to_integers(integers, some * scale);
      visit(words_[i], integers);
    }
  }

  Words* row(int axis, int along, int across) {
    return &words_[V::in_half *
                   (axis == 0 ? tile_side * across + along : tile_side * along + across)];
  }

  /// Judged by the bits that two of the lines along that axis need.
  bool difference_pays(int axis) {
    unsigned as_they_are = 0;
    unsigned differenced = 0;
    for (const int across : {2, 6}) {
      for (int along = head_.orders[axis] + 1; along < tile_side; ++along) {
        Words sizes{};
        Words changes{};
        for (std::size_t i = 0; i < V::in_half; ++i) {
          const Words here = row(axis, along, across)[i];
          const Words change = here - row(axis, along - 1, across)[i];
          sizes |= here ^ -(here >> 63);
          changes |= change ^ -(change >> 63);
        }
        as_they_are += halo::width_of<V>(sizes);
        differenced += halo::width_of<V>(changes);
      }
    }
    return differenced < as_they_are;
  }

  /// Adds `sign` times the row before to each row at this place of the lines along an axis.
  template <std::uint64_t sign>
  void add_previous(int axis, int along) {
    for (int across = 0; across < tile_side; ++across) {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < V::in_half; ++i)
        row(axis, along, across)[i] += sign * row(axis, along - 1, across)[i];
    }
  }

  /// Each order leaves one more row at the start of each line as it is.
  void difference(int axis) {
    const int order = ++head_.orders[axis];
    for (int along = tile_side - 1; along >= order; --along) add_previous<~0ULL>(axis, along);
  }

  void sum(int axis) {
    for (int along = head_.orders[axis]--; along < tile_side; ++along) add_previous<1>(axis, along);
  }

  TileHead head_{};
  alignas(64) Words words_[count]{};
};

template <class Value>
std::span<Value> tile_at(std::span<Value> values, std::size_t at) {
  if (values.empty()) return values;
  return values.subspan(at, std::min(tile_values, values.size() - at));
}

}  // namespace

Bytes encode_tiles(std::span<const double> values, std::span<const double> guesses) {
  halo::Packer out(halo::groups_of(values.size()),
                   (values.size() / tile_values + 1) * sizeof(TileHead));
  halo::with_widest_vectors([&]<class V>(V /*vectors*/) {
    TileCoder<V> coder;
    for (std::size_t at = 0; at < values.size(); at += tile_values)
      coder.encode(tile_at(values, at), tile_at(guesses, at),
                   halo::lattice_of(tile_at(values, at)).exponent, out);
  });
  return out.finish();
}

void decode_tiles(const Bytes& code, std::span<double> values, std::span<const double> guesses) {
  halo::Unpacker in(code);
  halo::with_widest_vectors([&]<class V>(V /*vectors*/) {
    TileCoder<V> coder;
    for (std::size_t at = 0; at < values.size(); at += tile_values)
      coder.decode(in, tile_at(values, at), tile_at(guesses, at));
  });
  in.finish();
}

}  // namespace adhex::sweep
