#include "app/terminal.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cstdio>

#include "formats/text.hpp"

namespace adhex::app {
namespace {

constexpr const char* erase_line = "\r\x1b[K";

/// 0 if stderr is no terminal.
std::size_t terminal_width() {
  winsize size{};
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg): the only way to ask
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 ? size.ws_col : 0;
}

/// A failure is left for output_has_failed() to find.
void write_line(const std::string& text) {
  std::fputs((text + '\n').c_str(), stdout);
  std::fflush(stdout);
}

/// A terminal that has gone must not end the work.
void tell(const std::string& text) { std::fputs(text.c_str(), stderr); }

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

std::string shell_word(const std::string& text) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '.' || c == '/' || c == '-';
  };
  if (!text.empty() && std::ranges::all_of(text, plain)) return text;
  return "'" + formats::replaced(text, "'", "'\\''") + "'";
}

void print_json(const Json& value) { write_line(client::to_text(value)); }

void print_line(std::string_view text) { write_line(printable(text)); }

void print_note(std::string_view text) {
  tell((terminal_width() > 0 ? erase_line : "") + printable(text) + '\n');
}

bool output_has_failed() { return std::fflush(stdout) != 0 || std::ferror(stdout) != 0; }

StatusLine::~StatusLine() {
  if (shown_) std::fputs(erase_line, stderr);
}

bool StatusLine::rewrite(std::string_view text) {
  const std::size_t width = terminal_width();
  if (width == 0) return false;
  tell(fmt::format("{}{:.{}}", erase_line, printable(text), width - 1));
  shown_ = true;
  return true;
}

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
    write_line(line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace adhex::app
