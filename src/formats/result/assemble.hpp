// Puts the blocks' pieces of a result together, and checks its digest on the way.
#pragma once

#include <map>
#include <string>

#include "formats/result/array_file.hpp"
#include "formats/result/strips.hpp"

namespace adhex::formats {

using Canvases = std::map<std::string, Canvas>;

/// Those of arrays_of() that are made of outputs.
std::vector<ResultArray> assembled_arrays(const Result& result);

/// The array's name. It comes from the cluster, so one that can't be a file's is refused.
const std::string& file_stem(const ResultArray& array);

/// The job's grid, or for traces a row for each receiver and a column for each step.
Frame frame_of(const model::Problem& problem, const ResultArray& array);

/// Files each of an array's outputs under its name, with its component of the array's canvas.
void add_canvases(const ResultArray& array, const Canvas& canvas, Canvases& canvases);

/// Fills the canvas of each of assembled_arrays(), and fetches no other output unless the digest or
/// a velocity needs it. Throws a refused Failure unless the digest is the Outcome's.
/// An array that rests on a lost input loses its canvases, and `result` notes that it is lacking.
void assemble(Result& result, Canvases& canvases, int threads);

/// A piece as an owned vector. One of another length is refused.
Values owned_values(const Bytes& piece, const Cells& cells, const std::string& name);

/// For each assembled NIfTI array that needs one: see write_value_mask().
void write_value_masks(const std::filesystem::path& folder, const Result& result,
                       const Canvases& canvases, int threads);

}  // namespace adhex::formats
