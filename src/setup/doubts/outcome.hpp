// The doubts of a job that show only after its run. They are raised as the result is
// fetched, so a lasting cluster still has it for a user who then accepts them in ADHEX_ACCEPT.
#pragma once

#include "formats/result_folder.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// A finished result is in doubt.
class Doubted : public Failure {
 public:
  explicit Doubted(const Failure& doubt) : Failure(doubt) {}
};

/// Throws Doubted, and notes in `result` the doubts that are accepted. With `even_if_doubted` it
/// notes the others too, and does not throw.
void examine_outcome(Result& result, bool even_if_doubted = false);

}  // namespace adhex::setup
