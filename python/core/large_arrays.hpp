// The client cuts and joins arrays block by block, in vectors of megabytes that live for a moment.
// The C library gives each back to the system, and faulting them in again took a third of the
// client's time. The command tunes its heap instead, but Python's heap is not ours to tune. So this
// module's own operator new and delete reuse such arrays. They are malloc()'s, so whoever else
// frees one does no harm.
#pragma once

namespace adhex::python {

/// Arrays are reused only while one of these lives, on any thread.
class ReusingLargeArrays {
 public:
  ReusingLargeArrays();
  ~ReusingLargeArrays();
  ReusingLargeArrays(const ReusingLargeArrays&) = delete;
  ReusingLargeArrays& operator=(const ReusingLargeArrays&) = delete;
};

}  // namespace adhex::python
