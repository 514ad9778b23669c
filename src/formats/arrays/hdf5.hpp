// What the readers and the writer of HDF5 files share.
#pragma once

#include <hdf5.h>

#include <mutex>

#include "base/fork.hpp"
#include "formats/array.hpp"

namespace adhex::formats {

/// Hold it around every call into HDF5 or matio, which are not built for threads everywhere. It
/// also stops the library from printing its own errors.
std::unique_lock<ForkSafeMutex> lock_hdf5();

/// Closes an identifier of any kind. A failed call gives one that is false.
class Hdf5Id {
 public:
  explicit Hdf5Id(hid_t id) : id_(id) {}
  Hdf5Id(const Hdf5Id&) = delete;
  Hdf5Id& operator=(const Hdf5Id&) = delete;
  ~Hdf5Id() {
    if (id_ >= 0) H5Idec_ref(id_);
  }
  explicit operator bool() const { return id_ >= 0; }
  hid_t operator*() const { return id_; }

 private:
  hid_t id_;
};

/// Refuses a dataset whose values lie elsewhere: what is missing there reads as 0, with no error.
void require_own_values(const Hdf5Id& dataset);

/// All values of a dataset of numbers, as doubles.
ArrayView numbers_of(const Hdf5Id& dataset);

}  // namespace adhex::formats
