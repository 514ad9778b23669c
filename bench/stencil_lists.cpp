// Rounds of four acoustic steps in the stepper's order, with taps as distances and with lists of
// lines as the cardiac kernel has. Build it with: c++ -std=c++20 -O2 -march=native
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <vector>

#ifdef __AVX512F__
constexpr int lanes = 8;
#else
constexpr int lanes = 4;
#endif
using Lanes = double __attribute__((vector_size(lanes * 8)));
using Loose = double __attribute__((vector_size(lanes * 8), aligned(8)));
constexpr std::array weights{-8.5, 1.6, -0.2, 0.025, -0.0018};
constexpr int ahead = 64;
enum Way { distances, shared_list, own_lists, ways };

Lanes load(const double* at) { return *reinterpret_cast<const Loose*>(at); }

template <int by, int... lane>
Lanes shifted(Lanes a, Lanes b, std::integer_sequence<int, lane...>) {
  return __builtin_shufflevector(a, b, (by + lane)...);
}

/// From the plane's start: 8 lines along x, 8 along y, and the two along z.
struct Entry {
  std::int32_t own;
  std::array<std::int32_t, 18> taps;
};

struct Arrays {
  double *p, *next, *momentum, *speed, *damping;

  void fetch(long i, long plane) const {
    for (const double* array : {p + 4 * plane, next, momentum, speed, damping})
      __builtin_prefetch(array + i + ahead);
  }
  void finish(long i, Lanes sum) const {
    const Lanes moved = (1 - load(damping + i)) * load(momentum + i) + sum;
    *reinterpret_cast<Lanes*>(momentum + i) = moved;
    *reinterpret_cast<Lanes*>(next + i) = load(p + i) + load(speed + i) * load(speed + i) * moved;
  }
};

struct Block {
  int side;
  long row = side + 8, plane = (side + 8) * row + 32, size = (side + 9) * plane;
  Arrays arrays{make(0), make(1), make(2), make(3), make(4)};
  std::vector<std::pair<long, double>> taps{{0, weights[0]}};
  std::vector<std::vector<Entry>> lists{std::size_t(side)};

  double* make(int number) const {
    void* memory = mmap(nullptr, size * 8 + 4096, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(memory, size * 8, MADV_HUGEPAGE);
    return static_cast<double*>(memory) + 104 * number;
  }

  void prepare() {
    for (const long stride : {plane, row, 1L}) {
      for (const int d : {-4, -3, -2, -1, 1, 2, 3, 4})
        taps.emplace_back(d * stride, weights[abs(d)]);
    }
    for (int i = 4 * row; i < (side + 4) * row; i += 8) {
      if (i % row == side) continue;
      Entry entry{i};
      for (int t = 0; t < 16; ++t) entry.taps[t] = i + taps[1 + t].first;
      entry.taps[16] = i - 8;
      entry.taps[17] = i + 8;
      for (auto& list : lists) list.push_back(entry);
    }
    for (int x = 0; x < side; ++x) {
      for (const Entry& entry : lists[x])
        std::fill_n(arrays.speed + (x + 4) * plane + entry.own, 8, 0.2);
    }
  }

  [[gnu::flatten]] void by_distances(Arrays a, long begin, long end) const {
    for (long i = begin; i < end; i += 32) {
      for (int line = 0; line < 32; line += 8) a.fetch(i + line, plane);
      Lanes sums[32 / lanes]{};
#pragma GCC unroll 4
      for (const auto& [distance, weight] : taps) {
#pragma GCC unroll 8
        for (int v = 0; v < 32 / lanes; ++v)
          sums[v] += weight * load(a.p + i + distance + v * lanes);
      }
#pragma GCC unroll 8
      for (int v = 0; v < 32 / lanes; ++v) a.finish(i + v * lanes, sums[v]);
    }
  }

  [[gnu::flatten]] void by_list(Arrays a, long start, const Entry* entry, const Entry* end) const {
    constexpr std::make_integer_sequence<int, lanes> all;
    for (; entry != end; ++entry) {
      a.fetch(start + entry->own, plane);
      __builtin_prefetch(entry + 8);
#pragma GCC unroll 2
      for (int part = 0; part < 8; part += lanes) {
        const double* first = a.p + start;
        const Lanes own = load(first + entry->own + part);
        const Lanes low = load(first + (part == 0 ? entry->taps[16] + 8 - lanes : entry->own));
        const Lanes high = load(first + (part + lanes == 8 ? entry->taps[17] : entry->own + lanes));
        Lanes sums[2]{weights[0] * own};
#pragma GCC unroll 16
        for (int t = 0; t < 16; ++t) {
          sums[t / 8] +=
              weights[t % 8 < 4 ? 4 - t % 8 : t % 8 - 3] * load(first + entry->taps[t] + part);
        }
        [&]<int... d>(std::integer_sequence<int, d...>) {
          ((sums[d % 2] +=
            weights[d] * (shifted<lanes - d>(low, own, all) + shifted<d>(own, high, all))),
           ...);
        }
        (std::integer_sequence<int, 1, 2, 3, 4>{});
        a.finish(start + entry->own + part, sums[0] + sums[1]);
      }
    }
  }

  void round(Way way) const {
    const int rows = std::max(5000 / int(row) / 4 * 4, 4);
    for (int tile = 0; tile < side + 12; tile += rows) {
      for (int front = 0; front < side + 12; front += 12) {
        Arrays a = arrays;
        for (int lag = 0; lag < 16; lag += 4, std::swap(a.p, a.next)) {
          const int lo = std::clamp(tile - lag, 0, side),
                    hi = std::clamp(tile + rows - lag, 0, side);
          for (int x = std::max(front - lag, 0); x < std::min(front + 12 - lag, side); ++x) {
            const long start = (x + 4) * plane;
            const Entry* list = lists[way == own_lists ? x : 0].data();
            way == distances ? by_distances(a, start + (lo + 4) * row, start + (hi + 4) * row)
                             : by_list(a, start, list + lo * side / 8, list + hi * side / 8);
          }
        }
      }
    }
  }

  /// Where a pulse has gone after two rounds.
  double probe(Way way) const {
    for (double* array : {arrays.p, arrays.next, arrays.momentum}) std::fill_n(array, size, 0);
    double* middle = arrays.p + (side / 2 + 4) * (plane + row) + side / 2;
    *middle = 1;
    round(way), round(way);
    return middle[plane + 2 * row + 3];
  }
};

int main() {
  for (const int side : {48, 80, 120, 160}) {
    Block block{side};
    block.prepare();
    if (!(std::abs(block.probe(own_lists) / block.probe(distances) - 1) < 1e-12)) return 1;
    std::array<std::vector<double>, ways> times;
    for (int repeat = 0; repeat < 21 * ways; ++repeat) {
      const auto start = std::chrono::steady_clock::now();
      block.round(Way(repeat % ways));
      const std::chrono::duration<double, std::nano> took =
          std::chrono::steady_clock::now() - start;
      times[repeat % ways].push_back(took.count() / 4 / side / side / side);
    }
    for (auto& each : times) std::ranges::sort(each);
    std::printf("%d^3: %.2f %.2f %.2f\n", side, times[0][10], times[1][10], times[2][10]);
  }
}
