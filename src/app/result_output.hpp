// Where a command writes a result, and what it then says of it.
#pragma once

#include <optional>
#include <string>

#include "app/command.hpp"
#include "app/terminal.hpp"
#include "client/client.hpp"

namespace adhex::app {

struct OutputOptions {
  std::string folder;
  std::string format_name = "npy";
  std::optional<std::string> timeline;

  formats::ArrayFormat format() const { return formats::parse_array_format(format_name); }
  /// Call it before the work, so that the work is not wasted.
  void check() const;
  /// Does nothing without --timeline.
  void write_timeline(const formats::Result& result) const;
};

/// Adds --format, and returns --out.
CLI::Option* add_output_options(CLI::App& command, OutputOptions& options);
CLI::Option* add_timeline_option(CLI::App& command, OutputOptions& options);

/// How far off a front's speed is, if that is known.
void add_speed_row(Table& rows, const Job& job);

void print_notes(const formats::Prepared& prepared);

/// A few lines, or with `json` the content of result.json.
void print_result(const formats::Result& result, const OutputOptions& output, bool json);

/// The id on stdout, and the commands to use it with on stderr.
void print_accepted(const client::Accepted& accepted, const CommonOptions& options);

void print_checks(const std::vector<Check>& checks);
/// Throws if the job was to verify, and not all of its tests hold.
void require_passed(const formats::Result& result);

std::string describe(const sweep::Receipt& receipt);

}  // namespace adhex::app
