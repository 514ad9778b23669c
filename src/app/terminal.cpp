#include "app/terminal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

namespace adhex::app {
namespace {

void write_line(std::FILE* stream, std::string_view text) {
  fmt::print(stream, "{}\n", text);
  std::fflush(stream);
}

}  // namespace

std::string printable(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  std::string plain;
  // Quotes and backslashes are harmless, so their escapes are undone.
  for (std::size_t i = 1; i + 1 < quoted.size(); ++i) {
    if (quoted[i] == '\\' && (quoted[i + 1] == '"' || quoted[i + 1] == '\\')) ++i;
    plain += quoted[i];
  }
  return plain;
}

void print_json(const Json& value) {
  write_line(stdout, value.dump(-1, ' ', true, Json::error_handler_t::replace));
}

void print_line(std::string_view text) { write_line(stdout, printable(text)); }

void print_note(std::string_view text) { write_line(stderr, printable(text)); }

void print_table(const Table& rows) {
  std::vector<std::size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) {
      widths[i] = std::max(widths[i], printable(row[i]).size());
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) {
      line += fmt::format("{:<{}}  ", printable(row[i]), widths[i]);
    }
    write_line(stdout, line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace adhex::app
