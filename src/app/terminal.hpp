// Text for people and for scripts. Results go to stdout; progress and advice go to stderr.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "client/status_json.hpp"

namespace adhex::app {

using client::Json;

/// A failure whose JSON the command has printed already.
class Reported : public Failure {
 public:
  using Failure::Failure;
};

/// One object on one line of stdout, in ASCII.
void print_json(const Json& value);

/// One line, flushed, with its control characters written out: no user's text can move the cursor
/// or forge a line.
void print_line(std::string_view text);
void print_note(std::string_view text);

/// Whether anything for stdout was lost. Printing never throws, so that it never ends the work.
bool output_has_failed();

/// `text` with control characters and invalid UTF-8 as escapes.
std::string printable(std::string_view text);

/// `text` as one word of a shell command, whatever it holds.
std::string shell_word(const std::string& text);

/// The last line of a terminal's stderr, rewritten in place while this lives.
class StatusLine {
 public:
  StatusLine() = default;
  StatusLine(const StatusLine&) = delete;
  StatusLine& operator=(const StatusLine&) = delete;
  ~StatusLine();

  /// Does nothing, and returns false, if stderr is no terminal.
  bool rewrite(std::string_view text);

 private:
  bool shown_ = false;
};

/// Columns as wide as their widest cell.
using Table = std::vector<std::vector<std::string>>;
void print_table(const Table& rows);

}  // namespace adhex::app
