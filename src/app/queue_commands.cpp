// The commands that put jobs into a lasting cluster's queues, and take results out.
#include "app/commands.hpp"
#include "app/progress.hpp"
#include "app/result_output.hpp"
#include "app/terminal.hpp"
#include "app/waiting.hpp"
#include "formats/job/record.hpp"
#include "formats/result/stored_inputs.hpp"

namespace adhex::app {
namespace {

using Action = jobs::ChangeJob::Action;

struct SubmitOptions : ClientOptions {
  std::string job;
  std::string queue;
  std::string key;
};

struct IdOptions : ClientOptions {
  JobId id = 0;
};

struct RerunOptions : IdOptions {
  std::string queue;
};

struct ChangeOptions : ClientOptions {
  std::vector<JobId> ids;
};

struct ResultOptions : IdOptions {
  OutputOptions output;
  bool preview = false;
};

struct ResultsOptions : ClientOptions {
  std::optional<std::string> queue;
  JobId after = 0;
  bool follow = false;
};

void submit(const SubmitOptions& options) {
  formats::JobFile file = setup::read_job_file(options.job);
  client::Client client = connect(options);
  const client::Submission submission = client.prepare(std::move(file));
  print_notes(submission.prepared());
  print_accepted(client.submit(submission, options.queue, options.key), options);
}

void rerun(const RerunOptions& options) {
  client::Client client = connect(options);
  print_accepted(client.rerun({options.id}, options.queue), options);
}

/// It fetches no array.
void write_only_timeline(client::Client& client, client::JobRef job, const ResultOptions& options) {
  client.with_result(job, {.even_if_doubted = true},
                     [&](const formats::Result& found) { options.output.write_timeline(found); });
  const std::string& file = options.output.timeline.value();
  options.json ? print_json({{"written_to", file}}) : print_table({{"written to", file}});
}

void result(const ResultOptions& options) {
  const bool wants_folder = !options.output.folder.empty();
  if (!wants_folder && !options.output.timeline) bad_input("--out or --timeline is required");
  options.output.check();
  client::Client client = connect(options);
  const client::JobRef job{options.id, options.preview ? 0 : watch(client, {options.id}).seal};
  if (!wants_folder) return write_only_timeline(client, job, options);
  const client::Download download{.preview = options.preview, .format = options.output.format()};
  const formats::Result written = client.write_result(job, options.output.folder, download);
  print_result(written, options.output, options.json);
  options.output.write_timeline(written);
  require_passed(written);
}

void inputs(const ResultOptions& options) {
  options.output.check();
  client::Client client = connect(options);
  const auto write = [&](const formats::Result& result) {
    formats::write_stored_inputs(options.output.folder, result, options.output.format(),
                                 client.streams());
  };
  client.with_result({options.id}, {.even_if_doubted = true}, write);
  options.json ? print_json({{"written_to", options.output.folder}})
               : print_table({{"written to", options.output.folder}});
}

void print_job(const JobSummary& job, bool json) {
  if (json) return print_json(client::to_json(job));
  const std::string detail = job.loss ? fmt::format("loss {:.9g}", *job.loss) : job.reason;
  const std::string line =
      fmt::format("{:<6} {:<9} {:<8} {:<16} {:<20} {:<20} {}", job.id, name_of(job.state),
                  client::name_of(job.kind), job.queue, detail,
                  formats::date_text(job.date).value_or("-"), job.label);
  print_line(line.substr(0, line.find_last_not_of(' ') + 1));
}

void results(const ResultsOptions& options) {
  std::pair<std::uint64_t, JobId> said;
  const auto held = [&](std::uint64_t count, JobId behind) {
    if (std::exchange(said, {count, behind}) == std::pair(count, behind)) return;
    print_note(fmt::format("{} held back behind job {}, which has not ended{}",
                           count == 1 ? "1 result is" : fmt::format("{} results are", count),
                           behind,
                           options.queue ? "" : "; with --queue, only that queue's jobs count"));
  };
  const auto each = [&](const JobSummary& job) {
    print_job(job, options.json);
    if (output_has_failed()) fail("stdout did not take the line of job {}", job.id);
  };
  connect(options).results(options.queue, options.after, options.follow, each, held);
}

/// It ends at the first id that fails.
template <Action action>
void change(const ChangeOptions& options) {
  client::Client client = connect(options);
  for (const JobId id : options.ids) {
    const JobSummary job = client.change({id}, action);
    // Nothing is known of a job that was removed before, or forgotten.
    job.queue.empty() && !options.json ? print_line(fmt::format("{:<6} removed", id))
                                       : print_job(job, options.json);
  }
}

void add_submit(CLI::App& app) {
  auto [command, options] = add_command(app, "submit", "Give a job to a cluster", submit);
  command.add_option("job", options.job, "The job file")->required();
  command.add_option("--queue", options.queue, "The queue; by default your own");
  command.add_option("--key", options.key, "Submitting again with this key makes no second job");
  add_client_options(command, options);
}

void add_rerun(CLI::App& app) {
  auto [command, options] =
      add_command(app, "rerun", "Submit a finished job again, with its stored inputs", rerun);
  add_job_id(command, options.id)->required();
  command.add_option("--queue", options.queue, "The queue; by default your own");
  add_client_options(command, options);
}

void add_result(CLI::App& app) {
  auto [command, options] = add_command(app, "result", "Wait for a result, and write it", result);
  add_job_id(command, options.id)->required();
  add_output_options(command, options.output);
  add_timeline_option(command, options.output);
  // For looking at a long fit early, or saving a refused one. It is off because an unfinished fit
  // must not pass for the result. No gain was measured. See journal/bugs/clients-17.md.
  command.add_flag("--preview", options.preview, "Take a running fit's last finished iteration")
      ->excludes("--timeline");
  add_client_options(command, options);
}

void add_inputs(CLI::App& app) {
  auto [command, options] = add_command(app, "inputs", "Write a finished job's inputs", inputs);
  add_job_id(command, options.id)->required();
  add_output_options(command, options.output)->required()->description("A new folder");
  add_client_options(command, options);
}

void add_results(CLI::App& app) {
  auto [command, options] =
      add_command(app, "results", "List results in submission order", results);
  command.add_option("--queue", options.queue, "One queue; by default all that you may read");
  command.add_option("--after", options.after, "Start after this sequence")->check(at_least(0));
  // For a script that takes results as they come. It is off because the command then never ends. No
  // gain was measured. See journal/bugs/clients-14.md.
  command.add_flag("--follow", options.follow, "Go on waiting for more");
  add_client_options(command, options);
}

template <Action action>
void add_change(CLI::App& app, const std::string& name, const std::string& summary) {
  auto [command, options] = add_command(app, name, summary, change<action>);
  command.add_option("id", options.ids, "The jobs' ids")->check(at_least(1))->required();
  add_client_options(command, options, brief_timeout);
}

}  // namespace

void add_queue_commands(CLI::App& app) {
  add_submit(app);
  add_rerun(app);
  add_result(app);
  add_inputs(app);
  add_results(app);
  add_change<Action::cancel>(app, "cancel", "Drop a job");
  add_change<Action::stop>(app, "stop", "End a fit at its last finished iteration");
  add_change<Action::remove>(app, "remove", "Forget a released job, and free its disk space");
}

}  // namespace adhex::app
