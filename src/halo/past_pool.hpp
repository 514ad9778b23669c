// The memory in which one stream keeps its parts' earlier values. What was given back last is taken
// first, so a part's new values land where the part before has just read its oldest, in the cache.
#pragma once

#include <memory>
#include <vector>

#include "halo/bit_packing.hpp"

namespace adhex::halo {

class PastPool {
 public:
  /// Room for so many groups of values, at least one. It lasts as long as the pool.
  double* take(std::size_t groups) {
    if (groups >= free_.size() || free_[groups] == nullptr) return take_new(groups);
    double* const room = free_[groups];
    std::memcpy(&free_[groups], room, sizeof(double*));
    return room;
  }
  void give_back(double* room, std::size_t groups) {
    std::memcpy(room, &free_[groups], sizeof(double*));
    free_[groups] = room;
  }
  /// The next so many new bytes are taken from one piece.
  void reserve(std::size_t bytes);

 private:
  struct alignas(64) Room {
    double values[group_size];
  };

  double* take_new(std::size_t groups);

  std::vector<double*> free_;  ///< By size. Each begins with the address of the next.
  std::vector<std::unique_ptr<Room[]>> chunks_;
  std::span<Room> unused_;  ///< Of the last chunk.
  std::size_t groups_ = 0;
};

}  // namespace adhex::halo
