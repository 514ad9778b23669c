// Text for people and for scripts. Results go to stdout; progress and advice go to stderr.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <string_view>
#include <vector>

namespace adhex::app {

using Json = nlohmann::ordered_json;

/// One object on one line of stdout, in ASCII.
void print_json(const Json& value);

/// One line, flushed, with its control characters written out: no user's text can move the cursor
/// or forge a line.
void print_line(std::string_view text);
void print_note(std::string_view text);

/// `text` with control characters and invalid UTF-8 as escapes.
std::string printable(std::string_view text);

/// Columns as wide as their widest cell.
using Table = std::vector<std::vector<std::string>>;
void print_table(const Table& rows);

}  // namespace adhex::app
