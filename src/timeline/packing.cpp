#include "timeline/packing.hpp"

#include <zstd.h>

#include <algorithm>
#include <cmath>

#include "base/codec.hpp"
#include "protocol/limits.hpp"

namespace adhex::timeline {
namespace {

constexpr double bucket_levels = 250;
constexpr double total_levels = 20'000;
constexpr std::size_t most_awaited_of_a_node = 4;
/// Far more than the largest timeline takes.
constexpr std::size_t most_unpacked_bytes = 16 * limits::mebibyte;

/// Rows of figures as whole numbers of units. A column's numbers are alike, so they compress well.
struct Columns {
  std::vector<double> units;
  /// For each figure, the low bytes of all rows, and then their high bytes.
  std::vector<Bytes> numbers;
  ADHEX_FIELDS(units, numbers)
};

struct PackedTrack {
  NodeName name;
  int threads = 0;
  Awaited awaited;
  std::vector<std::uint32_t> awaited_in_bucket;  ///< The node's place plus 1, or 0 for none.
  ADHEX_FIELDS(name, threads, awaited, awaited_in_bucket)
};

struct PackedTracks {
  std::vector<PackedTrack> tracks;
  Columns buckets;
  Columns totals;
  ADHEX_FIELDS(tracks, buckets, totals)
};

struct PackedTimeline {
  double seconds = 0;
  std::optional<double> loaded_at;
  double width = 0;
  PackedTracks mean;
  PackedTracks nodes;
  std::array<double, period_count> period_seconds{};
  std::vector<Span> spans;
  std::vector<Saved> saves;
  std::uint64_t save_count = 0;
  std::uint64_t save_stride = 1;
  std::vector<Event> events;
  ADHEX_FIELDS(seconds, loaded_at, width, mean, nodes, period_seconds, spans, saves, save_count,
               save_stride, events)
};

void require_sound(bool holds) {
  if (!holds) fail("the timeline is damaged");
}

/// All parts share a unit, and their running sum is rounded, so that they add up as before.
Columns round_rows(const std::vector<const Figures*>& rows, double levels) {
  Columns columns{std::vector<double>(figure_count)};
  std::vector<double>& units = columns.units;
  for (const Figures* row : rows) {
    units[0] = std::max(units[0], row->seconds() / levels);
    for (std::size_t i = part_count; i < figure_count; ++i)
      units[i] = std::max(units[i], row->values[i] / levels);
  }
  std::fill_n(units.begin(), part_count, units[0]);
  std::vector<std::vector<std::uint8_t>> numbers(figure_count,
                                                 std::vector<std::uint8_t>(2 * rows.size()));
  for (std::size_t row = 0; row < rows.size(); ++row) {
    double left_over = 0;
    for (std::size_t i = 0; i < figure_count; ++i) {
      if (rows[row]->values[i] <= 0) continue;
      const double wanted = rows[row]->values[i] / units[i] + (i < part_count ? left_over : 0);
      const auto number = static_cast<std::uint16_t>(std::max(std::rint(wanted), 0.0));
      left_over = wanted - number;
      numbers[i][row] = number & 0xff;
      numbers[i][rows.size() + row] = number >> 8;
    }
  }
  for (auto& column : numbers) columns.numbers.push_back(Bytes::adopt(std::move(column)));
  return columns;
}

void fill_rows(const Columns& columns, const std::vector<Figures*>& rows) {
  require_sound(columns.units.size() == columns.numbers.size());
  for (std::size_t i = 0; i < std::min(figure_count, columns.units.size()); ++i) {
    const auto numbers = columns.numbers[i].to_vector<std::uint8_t>();
    require_sound(numbers.size() == 2 * rows.size());
    for (std::size_t row = 0; row < rows.size(); ++row)
      rows[row]->values[i] = columns.units[i] * (numbers[row] + 256 * numbers[rows.size() + row]);
  }
}

PackedTracks pack_tracks(std::span<const Track> tracks) {
  PackedTracks packed;
  std::vector<const Figures*> buckets;
  std::vector<const Figures*> totals;
  for (const Track& track : tracks) {
    packed.tracks.push_back(
        {track.name, track.threads, longest_waits(track.awaited, most_awaited_of_a_node)});
    for (const Bucket& bucket : track.buckets) {
      buckets.push_back(&bucket.figures);
      const auto most = std::ranges::max_element(bucket.awaited, {}, &Awaited::value_type::second);
      packed.tracks.back().awaited_in_bucket.push_back(bucket.awaited.empty() ? 0
                                                                              : most->first + 1);
    }
    for (const Figures& total : track.totals) totals.push_back(&total);
  }
  packed.buckets = round_rows(buckets, bucket_levels);
  packed.totals = round_rows(totals, total_levels);
  return packed;
}

std::vector<Track> unpack_tracks(const PackedTracks& packed) {
  std::vector<Track> tracks(packed.tracks.size());
  std::vector<Figures*> buckets;
  std::vector<Figures*> totals;
  for (std::size_t i = 0; i < tracks.size(); ++i) {
    const PackedTrack& from = packed.tracks[i];
    tracks[i] = {from.name,
                 from.threads,
                 std::vector<Bucket>(from.awaited_in_bucket.size()),
                 {},
                 from.awaited};
    for (const auto& wait : from.awaited) require_sound(wait.first < tracks.size());
    for (Bucket& bucket : tracks[i].buckets) buckets.push_back(&bucket.figures);
    for (Figures& total : tracks[i].totals) totals.push_back(&total);
  }
  fill_rows(packed.buckets, buckets);
  fill_rows(packed.totals, totals);
  for (std::size_t i = 0; i < tracks.size(); ++i) {
    auto bucket = tracks[i].buckets.begin();
    for (const std::uint32_t node : packed.tracks[i].awaited_in_bucket) {
      require_sound(node <= tracks.size());
      if (node > 0) add_wait(bucket->awaited, node - 1, bucket->figures[Figure::wait_neighbours]);
      ++bucket;
    }
  }
  return tracks;
}

}  // namespace

Bytes pack(const Timeline& timeline) {
  const Bytes whole = encode(PackedTimeline{
      timeline.seconds, timeline.loaded_at, timeline.width, pack_tracks({&timeline.mean, 1}),
      pack_tracks(timeline.tracks), timeline.period_seconds, timeline.spans, timeline.saves,
      timeline.save_count, timeline.save_stride, timeline.events});
  std::string packed(ZSTD_compressBound(whole.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), whole.data(), whole.size(), 1);
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();
  return Bytes::copy({packed.data(), size});
}

Timeline unpack(const Bytes& packed) {
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  require_sound(size <= most_unpacked_bytes);
  std::string whole(size, '\0');
  require_sound(ZSTD_decompress(whole.data(), size, packed.data(), packed.size()) == size);
  auto found = decode<PackedTimeline>(Bytes::adopt(std::move(whole)));
  require_sound(found.width > 0 && found.save_stride > 0 && found.mean.tracks.size() == 1);
  return {found.seconds,
          found.loaded_at,
          found.width,
          std::move(unpack_tracks(found.mean).front()),
          unpack_tracks(found.nodes),
          found.period_seconds,
          std::move(found.spans),
          std::move(found.saves),
          found.save_count,
          found.save_stride,
          std::move(found.events)};
}

}  // namespace adhex::timeline
