// Which trace is which receiver's. Names that match give the order. If either side has other names,
// adhex does not guess what they mean: the job must say that the traces are in the receivers'
// order.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// For each receiver, the place of its trace.
using TraceOrder = std::vector<std::size_t>;

[[noreturn]] void refuse_order(const std::string& finding);

/// Nothing if no names give an order, and none speak against the one that the traces have. Each
/// list has an entry for each receiver. `title` is the text above a table that heads no columns.
std::optional<TraceOrder> order_by_names(const std::vector<NameList>& receivers,
                                         const std::vector<NameList>& traces,
                                         const std::string& title);

}  // namespace adhex::formats
