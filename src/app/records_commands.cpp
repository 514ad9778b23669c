// adhex records backup, restore and accept-loss
#include "app/operator_commands.hpp"
#include "app/terminal.hpp"
#include "archive/cluster/backup.hpp"
#include "client/status_json.hpp"
#include "control/stored.hpp"
#include "etcd/orders.hpp"
#include "formats/parallel.hpp"
#include "os/archives.hpp"

namespace adhex::app {
namespace {

struct RecordsOptions : CommonOptions {
  std::string data;
  std::string file;
  bool from_archive = false;
  bool assume_ours = false;
};

void back_up(const RecordsOptions& options) {
  if (std::filesystem::exists(options.file)) bad_input("{} exists already", options.file);
  const std::size_t count =
      etcd::back_up(os::read_config(options.cluster_file()), options.data, options.file);
  if (options.json) return print_json({{"records", count}, {"file", options.file}});
  print_line(fmt::format("Wrote {} records to {}", count, options.file));
}

/// By id and token, since disks that were rolled back may have given an id again.
std::map<std::pair<JobId, std::string>, JobSummary> jobs_in(const etcd::Copy& copy) {
  std::map<std::pair<JobId, std::string>, JobSummary> jobs;
  for (const auto& [key, value] : copy.records) {
    if (!key.starts_with(control::keys::job)) continue;
    const auto record = control::from_record<control::JobRecord>({key, value});
    jobs[{control::keys::id_in(key), record.token}] = record.summary;
  }
  return jobs;
}

/// Going back to an older release's backup must work even if the newer records can't be read.
std::vector<JobSummary> forgotten_by(const etcd::Setback& setback) {
  std::vector<JobSummary> forgotten;
  try {
    const auto kept = jobs_in(setback.after);
    for (const auto& [id, job] : jobs_in(setback.before)) {
      if (!kept.contains(id)) forgotten.push_back(job);
    }
  } catch (const Failure& failure) {
    print_note(fmt::format("the forgotten jobs can't be listed: {}", failure.what()));
  }
  return forgotten;
}

Json setback_json(const etcd::Setback& setback) {
  Json json = {{"accepted", true},
               {"forgotten", Json::array()},
               {"set_aside", nullptr},
               {"unread", Json::array()}};
  for (const JobSummary& job : forgotten_by(setback))
    json["forgotten"].push_back(client::to_json(job));
  if (!setback.set_aside.empty()) json["set_aside"] = setback.set_aside.string();
  for (const auto& folder : setback.unread) json["unread"].push_back(folder.string());
  return json;
}

void report(const etcd::Setback& setback, const RecordsOptions& options) {
  if (options.json) return print_json(setback_json(setback));
  print_line("The records are served again.");
  Table rows;
  for (const JobSummary& job : forgotten_by(setback)) {
    rows.push_back({"forgotten", fmt::format("job {} in {}, {}: {}", job.id, job.queue,
                                             name_of(job.state), job.label)});
  }
  if (!setback.set_aside.empty()) rows.push_back({"earlier records", setback.set_aside.string()});
  for (const auto& folder : setback.unread)
    rows.push_back({"unreadable, and kept", folder.string()});
  print_table(rows);
  print_line(
      "The arrays of forgotten jobs are kept: `adhex status` lists them, and `adhex remove` frees "
      "them.");
}

void restore_from_archive(const RecordsOptions& options) {
  constexpr int reads_at_once = 16;
  const os::ClusterConfig cluster = os::read_config(options.cluster_file());
  if (cluster.archive.empty()) bad_input("{} names no archive", options.cluster_file().string());
  const os::ArchiveReader reader(cluster, options.data);
  const archive::Backup backup =
      archive::read_backup(reader, [](std::size_t count, const auto& work) {
        formats::parallel_for(count, reads_at_once, work);
      });
  for (const std::string& warning : backup.warnings) print_note("warning: " + warning);
  // New ids follow from the new generation, which is a leap above the copy's.
  const auto generation = static_cast<std::int64_t>(backup.term >> etcd::Position::revision_bits);
  reader.mark(archive::cluster_key,
              archive::restore_mark(etcd::Position{generation + etcd::setback_leap}.as_number()));
  const etcd::Setback setback =
      etcd::restore(cluster, options.data,
                    {{.position = {generation}, .cluster_life = backup.life},
                     {backup.records.begin(), backup.records.end()}});
  if (options.json) {
    Json json = setback_json(setback);
    json.update({{"restored", backup.jobs}, {"not_archived", Json::array()}});
    for (const JobId id : backup.lacking) json["not_archived"].push_back(std::to_string(id));
    return print_json(json);
  }
  report(setback, options);
  print_line(fmt::format("Jobs brought back from the archive: {}", backup.jobs));
  if (!backup.lacking.empty())
    print_line(fmt::format("It lacks these jobs: {}", fmt::join(backup.lacking, " ")));
}

void restore(const RecordsOptions& options) {
  if (options.from_archive != options.file.empty() || is_bucket(options.file) ||
      std::filesystem::is_directory(options.file))
    bad_input(
        "give the file of a backup, or --archive alone for the archive that the cluster's file "
        "names");
  if (options.from_archive) return restore_from_archive(options);
  report(etcd::restore(options.data, options.file, options.assume_ours), options);
}

void accept_loss(const RecordsOptions& options) {
  report(etcd::accept_loss(options.data), options);
}

Command<RecordsOptions> on_a_node(const Command<RecordsOptions>& added) {
  added.command.add_option("--data", added.options.data, "The data folder of a running node")
      ->required();
  add_cluster_option(added.command, added.options);
  return added;
}

}  // namespace

void add_records_commands(CLI::App& app) {
  CLI::App& records = *app.add_subcommand("records", "The cluster's queues and list of results");
  records.require_subcommand(1);
  const auto backer =
      on_a_node(add_command(records, "backup", "Copy the records to a file", back_up));
  backer.command.add_option("file", backer.options.file, "The backup")->required();
  const auto restorer =
      on_a_node(add_command(records, "restore", "Replace the records by a backup", restore));
  restorer.command.add_option("file", restorer.options.file, "The backup");
  // It brings back jobs that are otherwise lost; there is no figure for that. It is off because
  // another cluster's job ids name other pieces. Turn it on when a refusal names it, and you know
  // the backup to be this cluster's. See journal/bugs/operator-3.md.
  restorer.command.add_flag("--assume-ours", restorer.options.assume_ours,
                            "Take a backup that names no cluster, or is from before a fresh start");
  // It needs no backup file. It is off because it replaces the keepers' records, which may be
  // newer. Turn it on when those are lost, or older than the archive. See
  // journal/cluster-archive.md.
  restorer.command
      .add_flag("--archive", restorer.options.from_archive,
                "Take the records from the archive that the cluster's file names")
      ->excludes("--assume-ours");
  on_a_node(add_command(records, "accept-loss",
                        "Go on from this node's copy, which may lack the latest changes",
                        accept_loss));
}

}  // namespace adhex::app
