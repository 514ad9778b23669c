// One acoustic step with taps as fixed distances, and with a list of lines and their neighbours as
// the cardiac kernel has. Build it with: c++ -std=c++20 -O2 -march=native -ffp-contract=fast
#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <vector>

using Line = double __attribute__((vector_size(64)));
using Loose = double __attribute__((vector_size(64), aligned(8)));
constexpr std::array weights{-8.5, 1.6, -0.2, 0.025, -0.0018};

/// In lines. Planes that are alike share one list, which is the best case for lists.
struct Entry {
  std::int32_t own;
  std::array<std::int32_t, 18> taps;  ///< 8 along x, 8 along y, and the two lines along z.
};

struct Block {
  int side, row = side / 8 + 1, plane = (side + 8) * row, size = (side + 8) * plane + 8;
  std::vector<Line> p = std::vector<Line>(size), next = p, momentum = p, speed = p, damping = p;
  std::vector<Entry> list;

  void finish(int i, Line sum) {
    momentum[i] = (1 - damping[i]) * momentum[i] + sum;
    next[i] = p[i] + speed[i] * speed[i] * momentum[i];
  }

  void by_distances() {
    std::vector<std::pair<std::ptrdiff_t, double>> taps{{0, weights[0]}};
    for (const int stride : {8 * plane, 8 * row, 1}) {
      for (const int d : {-4, -3, -2, -1, 1, 2, 3, 4}) taps.emplace_back(d * stride, weights[abs(d)]);
    }
    for (int x = 4; x < side + 4; ++x) {
      for (int i = x * plane + 4 * row; i < x * plane + (side + 4) * row; i += 4) {
        Line sums[4]{};
#pragma GCC unroll 4
        for (const auto& [distance, weight] : taps) {
          const auto* at = reinterpret_cast<const Loose*>(reinterpret_cast<double*>(&p[i]) + distance);
#pragma GCC unroll 4
          for (int v = 0; v < 4; ++v) sums[v] += weight * at[v];
        }
#pragma GCC unroll 4
        for (int v = 0; v < 4; ++v) finish(i + v, sums[v]);
      }
    }
  }

  template <int d>
  static Line shifted(Line a, Line b) {
    return __builtin_shufflevector(a, b, d, d + 1, d + 2, d + 3, d + 4, d + 5, d + 6, d + 7);
  }

  void by_lists() {
    for (int x = 4; x < side + 4; ++x) {
      const Line* first = &p[x * plane];
      for (const Entry& entry : list) {
        const Line own = first[entry.own], low = first[entry.taps[16]], high = first[entry.taps[17]];
        Line sums[2]{weights[0] * own};
#pragma GCC unroll 16
        for (int t = 0; t < 16; ++t) sums[t / 8] += weights[1 + t % 4] * first[entry.taps[t]];
        sums[0] += weights[1] * (shifted<7>(low, own) + shifted<1>(own, high));
        sums[1] += weights[2] * (shifted<6>(low, own) + shifted<2>(own, high));
        sums[0] += weights[3] * (shifted<5>(low, own) + shifted<3>(own, high));
        sums[1] += weights[4] * (shifted<4>(low, own) + shifted<4>(own, high));
        finish(x * plane + entry.own, sums[0] + sums[1]);
      }
    }
  }

  void make_list() {
    for (int i = 4 * row; i < (side + 4) * row; ++i) {
      if (i % row == row - 1) continue;
      Entry& entry = list.emplace_back(Entry{i});
      for (int t = 0; t < 16; ++t) entry.taps[t] = i + (t < 8 ? plane : row) * (1 + t % 4) * (t / 4 % 2 ? 1 : -1);
      entry.taps[16] = i - 1;
      entry.taps[17] = i + 1;
    }
  }
};

int main() {
  for (const int side : {32, 80, 160}) {
    Block block{side};
    block.make_list();
    std::array least{1e9, 1e9};
    for (int repeat = 0; repeat < 60; ++repeat) {
      const auto start = std::chrono::steady_clock::now();
      repeat % 2 == 0 ? block.by_distances() : block.by_lists();
      const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
      least[repeat % 2] = std::min(least[repeat % 2], took.count() / side / side / side);
    }
    std::printf("%d^3: %.2f ns by distances, %.2f by lists\n", side, least[0], least[1]);
  }
}
