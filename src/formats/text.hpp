// Small things to do with users' text. Letters are ASCII; other bytes pass through.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::formats {

std::string lowercase(std::string_view text);
std::string_view trimmed(std::string_view text);
std::string replaced(std::string text, std::string_view from, std::string_view to);
/// The runs of other characters between any of `marks`.
std::vector<std::string> pieces_of(std::string_view text, std::string_view marks);

/// The start of `text`, without control characters, to quote in a message.
std::string excerpt(std::string_view text, std::size_t most = 40);

/// All of `text` as a number, in any locale.
std::optional<double> parse_number(std::string_view text);

/// "did you mean ...?" if one of `known` is near `word`, and otherwise the list of them.
std::string suggestion(std::string_view word, const std::vector<std::string>& known);

}  // namespace adhex::formats
