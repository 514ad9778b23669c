// Which trace is which receiver's. If both sides have names, they match or the job is refused.
// Otherwise the traces are in the receivers' order, and nothing that they carry may speak against
// that.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// For each receiver, the place of its trace.
using TraceOrder = std::vector<std::size_t>;

/// Nothing if no names give an order, and none speak against the one that the traces have. Each
/// list has an entry for each receiver. `title` is the text above a table that heads no columns.
std::optional<TraceOrder> order_by_names(const std::vector<NameList>& receivers,
                                         const std::vector<NameList>& traces,
                                         const std::string& title);

}  // namespace adhex::formats
