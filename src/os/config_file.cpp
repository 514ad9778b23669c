// The text of cluster.toml.
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "os/config.hpp"
#include "os/files.hpp"
#include "os/object_store.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t largest_file = std::size_t{4} << 20;
constexpr double least_silence = 0.1;
constexpr double most_silence = 3600;
/// By then the leader has dropped all its notes on the node's health.
constexpr double least_until_forgotten = 600;
constexpr double most_until_forgotten = 1e9;

constexpr std::array<std::string_view, 16> known_keys = {"format",
                                                         "id",
                                                         "rehearsal",
                                                         "single_machine",
                                                         "revoked_users",
                                                         "etcd_authority",
                                                         "silence_seconds",
                                                         "keepers",
                                                         "nodes",
                                                         "authority",
                                                         "user",
                                                         "temporary",
                                                         "archive",
                                                         "archive_mark",
                                                         "dns",
                                                         "forget_seconds"};

using Entry = toml::node_view<const toml::node>;

template <class T>
T required(Entry entry, std::string_view key) {
  std::optional<T> value = entry.value<T>();
  if (!value) bad_input("'{}' is missing or has the wrong type", key);
  return std::move(*value);
}

template <class Read>
auto list_of(const toml::table& file, std::string_view key, Read read) {
  const toml::array* entries = file[key].as_array();
  if (entries == nullptr) bad_input("'{}' is missing or is no list", key);
  std::vector<decltype(read(Entry(), key))> values;
  for (const toml::node& entry : *entries) values.push_back(read(Entry(entry), key));
  return values;
}

ListedNode read_node(Entry entry, std::string_view /*key*/) {
  return {required<std::string>(entry["name"], "nodes.name"),
          Address::parse(required<std::string>(entry["address"], "nodes.address")).text()};
}

Credential read_credential(const toml::table& file, const std::string& key) {
  return {required<std::string>(file[key]["certificate"], key + ".certificate"),
          file[key]["key"].value_or(std::string())};
}

Duration read_seconds(const toml::table& file, std::string_view key, double least, double most) {
  const std::chrono::duration<double> time(required<double>(file[key], key));
  const bool in_range = time.count() >= least && time.count() <= most;
  if (!in_range) bad_input("'{}' must be from {} to {}", key, least, most);
  return std::chrono::round<Duration>(time);
}

std::string read_archive(const toml::table& file) {
  const auto given = required<std::string>(file["archive"], "archive");
  if (!given.starts_with('/') && !is_bucket(given))
    bad_input("'archive' must be an absolute path, or s3://bucket/prefix");
  return archive_location(given);
}

toml::table parse_table(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    bad_input("line {}: {}", error.source().begin.line, error.description());
  }
}

void check_form(const toml::table& file) {
  const auto format = required<std::int64_t>(file["format"], "format");
  if (format != cluster_format) {
    bad_input("it has format {}, and this adhex reads format {}", format, cluster_format);
  }
  for (const auto& [key, value] : file) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) == known_keys.end()) {
      bad_input("unknown key '{}'", key.str());
    }
  }
}

void check_members(const ClusterConfig& config) {
  check_name("cluster", config.id);
  check_nodes(config.nodes);
  if (config.keepers.empty()) bad_input("'keepers' is empty");
  for (const NodeName& keeper : config.keepers) {
    if (config.find(keeper) == nullptr) bad_input("the keeper '{}' is not in 'nodes'", keeper);
  }
}

/// As TOML writes `value`.
template <class T>
std::string literal(const T& value) {
  std::ostringstream out;
  out << toml::toml_formatter(value, toml::format_flags::allow_multi_line_strings);
  return out.str();
}

std::string text_literal(const std::string& text) { return literal(toml::value(text)); }

std::string list_literal(const std::vector<std::string>& texts) {
  toml::array list;
  list.insert(list.cend(), texts.begin(), texts.end());
  return literal(list);
}

std::string section(std::string_view name, const Credential& credential) {
  if (credential.certificate.empty()) return "";
  const std::string key =
      credential.key.empty() ? "" : "key = " + text_literal(credential.key) + "\n";
  return fmt::format("\n[{}]\ncertificate = {}\n{}", name, text_literal(credential.certificate),
                     key);
}

}  // namespace

ClusterConfig parse_config(std::string_view text) {
  const toml::table file = parse_table(text);
  check_form(file);
  ClusterConfig config;
  config.id = required<std::string>(file["id"], "id");
  config.nodes = list_of(file, "nodes", read_node);
  config.keepers = list_of(file, "keepers", required<std::string>);
  config.rehearsal = required<bool>(file["rehearsal"], "rehearsal");
  config.single_machine = required<bool>(file["single_machine"], "single_machine");
  config.temporary = file["temporary"].value_or(false);
  config.silence = read_seconds(file, "silence_seconds", least_silence, most_silence);
  if (file.contains("forget_seconds"))
    config.forget_after =
        read_seconds(file, "forget_seconds", least_until_forgotten, most_until_forgotten);
  if (file.contains("archive")) config.archive = read_archive(file);
  if (file.contains("archive_mark"))
    config.archive_mark = required<std::string>(file["archive_mark"], "archive_mark");
  if (file.contains("dns"))
    config.dns = Address::parse(required<std::string>(file["dns"], "dns")).text();
  config.revoked_users = list_of(file, "revoked_users", required<std::string>);
  config.authority = read_credential(file, "authority");
  if (config.authority.key.empty()) {
    config.user = read_credential(file, "user");
  } else {
    config.etcd_authority = read_credential(file, "etcd_authority");
  }
  check_members(config);
  return config;
}

std::string format_config(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# An adhex cluster. This file holds private keys: let nobody else read it.\n"
      "format = {}\nid = {}\nrehearsal = {}\nsingle_machine = {}\nsilence_seconds = {}\n"
      "revoked_users = {}\nkeepers = {}\nnodes = [\n",
      cluster_format, text_literal(config.id), config.rehearsal, config.single_machine,
      seconds(config.silence), list_literal(config.revoked_users), list_literal(config.keepers));
  for (const ListedNode& node : config.nodes) {
    text += fmt::format("  {{ name = {}, address = {} }},\n", text_literal(node.name),
                        text_literal(node.address));
  }
  text += config.temporary ? "]\ntemporary = true\n" : "]\n";
  if (config.forget_after)
    text += fmt::format("forget_seconds = {}\n", seconds(*config.forget_after));
  if (!config.archive.empty()) text += "archive = " + text_literal(config.archive) + '\n';
  if (!config.archive_mark.empty())
    text += "archive_mark = " + text_literal(config.archive_mark) + '\n';
  if (!config.dns.empty()) text += "dns = " + text_literal(config.dns) + '\n';
  return text + section("authority", config.authority) +
         section("etcd_authority", config.etcd_authority) +
         section("user", config.user.value_or(Credential{}));
}

ClusterConfig read_config(const std::filesystem::path& file) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  try {
    if (error) bad_input("{}", error.message());
    if (size > largest_file) bad_input("it is larger than {} bytes", largest_file);
    return parse_config(read_file(file).view());
  } catch (const Failure& failure) {
    bad_input("the cluster file {}: {}", file.string(), failure.what());
  }
}

void write_config(const std::filesystem::path& file, const ClusterConfig& config) {
  write_file(file, format_config(config));
}

}  // namespace adhex::os
