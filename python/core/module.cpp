// adhex._core: the C++ client, with records as JSON text and arrays as buffers. Since it never uses
// NumPy's C interface, one build serves every version of NumPy.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <spdlog/spdlog.h>

#include "base/fork.hpp"
#include "client/archive_folder.hpp"
#include "client/status_json.hpp"
#include "core/connection.hpp"
#include "core/inputs.hpp"
#include "core/large_arrays.hpp"
#include "formats/job/accepted.hpp"
#include "formats/memo.hpp"
#include "formats/result/filter.hpp"
#include "formats/result/sources.hpp"
#include "formats/timeline_file.hpp"
#include "os/log.hpp"
#include "os/object_store.hpp"
#include "os/plugins.hpp"
#include "os/process.hpp"
#include "protocol/release.hpp"

namespace adhex::python {
namespace {

namespace py = pybind11;
using client::Client;
using client::Submission;

/// A job's id and its seal.
using Ref = std::pair<JobId, JobSeal>;

client::JobRef job_of(Ref ref) { return {ref.first, ref.second}; }

Ref ref_of(const client::Accepted& accepted) { return {accepted.id, accepted.seal}; }

template <class T>
std::string as_json(const T& value) {
  return client::to_text(client::to_json(value));
}

/// The job's sources, as a result has them, and what it takes from the fit that it continues.
std::string continuation(const Submission& submission) {
  const formats::Prepared& prepared = submission.prepared();
  nlohmann::ordered_json recordings = nlohmann::ordered_json::array();
  for (const model::Beat& beat : prepared.job.problem.beats) {
    recordings.push_back({{"offset", beat.offset}, {"gain", beat.gain}});
    if (beat.fit_offset) recordings.back()["offset"] = "fit";
    if (beat.fit_gain) recordings.back()["gain"] = "fit";
    recordings.back()["signal_gain"] = beat.signals ? beat.signals->gain : 1;
    if (beat.signals && beat.signals->fit_gain) recordings.back()["signal_gain"] = "fit";
    if (beat.signals && !beat.signals->chest_leads.empty())
      recordings.back()["signal_gain"] = "groups";
    recordings.back()["signal_offset"] = beat.signals ? beat.signals->offset : 0;
    if (beat.signals && beat.signals->offset_rule == model::Term::Offset::fitted)
      recordings.back()["signal_offset"] = "fit";
    const model::Term term = beat.signals.value_or(model::Term());
    recordings.back()["signal_filter"] =
        term.open_filter.in_doubt ? "none" : formats::filter_json(term.filter, term.open_filter);
  }
  return nlohmann::ordered_json{{"recordings", recordings},
                                {"sources", formats::sources_json({.job = prepared.job})},
                                {"continued_sources", prepared.continued_sources},
                                {"continued_fields", prepared.continued_fields}}
      .dump();
}

void write_folder(const std::filesystem::path& folder, const py::function& fill) {
  formats::write_own_folder(folder, [&](const std::filesystem::path& draft) { fill(draft); });
}

/// For the cluster of `connection`, or if that is null, for any.
Submission prepare(const std::string& json, const std::filesystem::path& folder,
                   const std::map<std::string, Input>& arrays, const std::string& use,
                   bool tuned_along, const std::set<std::string>& from_fit,
                   formats::LatestMemo* memo, Connection* connection) {
  const ReusingLargeArrays reusing;
  formats::Arrays found{.folder = folder, .memo = memo != nullptr ? memo->get() : nullptr};
  for (const auto& [name, input] : arrays) {
    found.memory[name] = input.array;
    if (input.grid) found.grids[name] = *input.grid;
  }
  const auto parse = [&] {
    formats::JobFile file =
        setup::parse_job(json, formats::Syntax::json, found,
                         use == "misfit" ? formats::Purpose::misfit : formats::Purpose::run);
    file.tuned_along = tuned_along;
    file.from_fit = from_fit;
    for (formats::BeatSpec& beat : file.beats)
      beat.offset_taken = beat.offset_taken || from_fit.contains(beat.key + ".offset");
    return file;
  };
  if (connection != nullptr) return connection->call([&](Client& c) { return c.prepare(parse()); });
  std::atomic<bool> interrupt = false;
  return interruptibly(interrupt, {}, 0, [&] {
    return Submission(parse(), {.interrupted = [&] { return interrupt.load(); }});
  });
}

/// As the nodes would get it: a number, or an array with NaN outside the tissue.
py::object parameter_of(const Submission& submission, const std::string& name) {
  const model::Problem& problem = submission.job().problem;
  for (const model::Parameter& parameter : problem.parameters) {
    if (parameter.name == name && parameter.uniform) return py::float_(*parameter.uniform);
  }
  const py::buffer array = py::module_::import("numpy").attr("full")(problem.grid.shape, NAN);
  const py::buffer_info info = array.request(true);
  std::atomic<bool> interrupt = false;
  interruptibly(interrupt, {}, 0, [&] {
    submission.read_field(name,
                          {static_cast<double*>(info.ptr), static_cast<std::size_t>(info.size)});
  });
  return array;
}

/// Makes a NumPy array in `arrays` for each output, and returns their memory.
std::map<std::string, std::span<double>> allocate(const formats::Result& result, py::dict& arrays) {
  std::map<std::string, std::span<double>> memory;
  const bool made = with_gil([&] {
    arrays.clear();  // Of a preview that was overtaken.
    for (const formats::ResultArray& output : formats::arrays_of(result)) {
      const py::buffer array = py::module_::import("numpy").attr("empty")(output.shape);
      arrays[output.name.c_str()] = array;
      const py::buffer_info info = array.request(true);
      memory[output.name] = {static_cast<double*>(info.ptr), static_cast<std::size_t>(info.size)};
    }
  });
  if (!made) fail("Python is ending");
  return memory;
}

py::tuple fetch(Connection& connection, Ref job, bool preview, bool paused, bool even_if_doubted,
                const std::optional<std::set<std::string>>& wanted) {
  const ReusingLargeArrays reusing;
  const client::Download download{
      .preview = preview, .even_if_doubted = even_if_doubted, .paused = paused};
  py::dict arrays;
  std::string json;
  std::set<std::string> made;
  Bytes timeline;
  connection.call([&](Client& client) {
    client.with_result(job_of(job), download, [&](formats::Result& result) {
      result.wanted = wanted;
      formats::assemble_outputs(result, allocate(result, arrays), client.streams());
      json = formats::result_json(result);
      for (const formats::ResultArray& array : formats::arrays_of(result)) made.insert(array.name);
      timeline = result.outcome.timeline;
    });
  });
  for (const py::handle name : py::list(arrays)) {
    if (!made.contains(name.cast<std::string>())) arrays.attr("pop")(name);  // Its input is lost.
  }
  return py::make_tuple(json, arrays, py::bytes(timeline.view()));
}

py::bytes fetch_timeline(Connection& connection, Ref job) {
  Bytes timeline;
  connection.call([&](Client& client) {
    client.with_result(job_of(job), {.even_if_doubted = true},
                       [&](const formats::Result& result) { timeline = result.outcome.timeline; });
  });
  return {timeline.view()};
}

void write_timeline(const std::filesystem::path& file, const py::bytes& packed) {
  formats::write_timeline_file(file, Bytes::copy(packed));
}

void write(Connection& connection, Ref job, const std::filesystem::path& folder,
           const std::string& format, bool preview, bool even_if_doubted) {
  const client::Download download{preview, formats::parse_array_format(format), even_if_doubted};
  connection.call([&](Client& client) { client.write_result(job_of(job), folder, download); });
}

bool has_arrays_in(Connection& connection, Ref job, const std::filesystem::path& folder,
                   const std::string& format, bool even_if_doubted) {
  const client::Download download{false, formats::parse_array_format(format), even_if_doubted};
  std::optional<std::string> fault;
  connection.call([&](Client& client) {
    client.with_result(job_of(job), download, [&](formats::Result& result) {
      fault = formats::fault_of_arrays(folder, result, download.format, client.streams());
    });
  });
  return !fault;
}

bool end(Connection& connection, Ref job, bool lacks, double timeout) {
  return connection.call([&](Client& client) { return client.end(job_of(job), lacks); }, timeout);
}

/// If this fails, the cluster cancels the job by itself.
void try_to_discard(Connection& connection, Ref job, double timeout) {
  try {
    end(connection, job, false, timeout);
  } catch (const std::exception& error) {
    spdlog::debug("job {} is left on the cluster: {}", job.first, error.what());
  }
}

ArchiveUse open_archive(const std::filesystem::path& folder, double seconds,
                        Submission& submission) {
  std::atomic<bool> interrupt = false;
  return interruptibly(interrupt, {}, 0, [&] {
    const client::Patience patience{.interrupted = [&] { return interrupt.load(); }};
    return client::open_archive(folder, seconds, submission, patience).use;
  });
}

/// Logs each warning of a job's archive once.
Client::Watcher archive_warner() {
  return [said = std::set<std::string>()](const JobStatus& status) mutable {
    for (const std::string& warning : status.archive.value_or(ArchiveNews()).warnings) {
      if (said.insert(warning).second) log_warning(warning);
    }
  };
}

std::optional<std::string> park(Connection& connection, Ref job, const Submission* source,
                                bool or_preview) {
  const std::optional<JobStatus> ended = connection.call(
      [&](Client& client) { return client.park(job_of(job), {}, source, or_preview); });
  return ended ? std::optional(as_json(ended->summary)) : std::nullopt;
}

/// After Ctrl-C nobody would learn the id of an attended job, so that is discarded here.
Ref submit(Connection& connection, const Submission& submission, const std::string& queue,
           const std::string& key,
           const std::tuple<bool, bool, Ref, std::optional<ArchiveUse>>& tie) {
  const auto& [attended, pauses, resumes, archive] = tie;
  const jobs::Tie tied{attended, pauses, resumes.first, resumes.second, archive};
  constexpr double seconds_for_an_answer = 3;
  std::optional<Ref> job;
  try {
    connection.call([&](Client& c) { job = ref_of(c.submit(submission, queue, key, tied)); }, {},
                    tied.attended ? seconds_for_an_answer : 0);
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  } catch (const py::error_already_set&) {
    if (job && tied.attended) try_to_discard(connection, *job, seconds_for_an_answer);
    throw;
  }
  return job.value();
}

std::string status(Connection& connection) {
  return as_json(connection.brief_call([](Client& client) { return client.status(); }));
}

/// With the job's seal.
std::pair<std::string, JobSeal> job_status(Connection& connection, Ref job) {
  const JobStatus status = connection.brief_call([&](Client& c) { return c.status(job_of(job)); });
  return {as_json(status), status.seal};
}

/// The released jobs, and how many more wait for which job.
auto results(Connection& connection, const std::optional<std::string>& queue) {
  std::tuple<std::vector<std::string>, std::uint64_t, JobId> found;
  const auto each = [&](const JobSummary& job) { std::get<0>(found).push_back(as_json(job)); };
  const auto held = [&](std::uint64_t count, JobId behind) {
    std::get<1>(found) = count;
    std::get<2>(found) = behind;
  };
  connection.brief_call([&](Client& client) { client.results(queue, 0, false, each, held); });
  return found;
}

/// Returns whether the job was cancelled because nobody had waited for it, whether it is paused,
/// and its seal.
std::tuple<bool, bool, JobSeal> wait(Connection& connection, Ref job, std::optional<double> timeout,
                                     const Submission* source, bool or_paused) {
  const JobStatus status = connection.call(
      [&](Client& client) { return client.wait(job_of(job), archive_warner(), source, or_paused); },
      timeout);
  return {status.abandoned, status.paused, status.seal};
}

void attend(Connection& connection, Ref job) {
  connection.call([&](Client& client) { client.attend(job_of(job)); });
}

template <jobs::ChangeJob::Action action>
std::string change(Connection& connection, Ref job) {
  return as_json(connection.brief_call([&](Client& c) { return c.change(job_of(job), action); }));
}

Ref rerun(Connection& connection, Ref job, const std::string& queue) {
  return ref_of(connection.call([&](Client& client) { return client.rerun(job_of(job), queue); }));
}

std::string doubt(Accepted accepted, const std::string& name, const std::string& finding,
                  const std::string& cure) {
  std::ranges::copy(formats::accepted_by_environment(), std::back_inserter(accepted));
  return raise_doubt(accepted, {name, finding, cure});
}

void raise_failure(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(std::move(thrown));
  } catch (const Failure& failure) {
    const auto types = py::module_::import("adhex._errors").attr("BY_EXIT_CODE");
    const auto message = py::bytes(failure.what()).attr("decode")("utf-8", "replace");
    PyErr_SetObject(types[py::int_(static_cast<int>(failure.kind()))].ptr(), message.ptr());
  }
}

void bind_connection(py::module_& module) {
  using Action = jobs::ChangeJob::Action;
  py::class_<Connection>(module, "Connection")
      .def(py::init<std::filesystem::path>())
      .def(py::init([](const std::filesystem::path& program, int nodes, int threads, bool slurm,
                       const NodeName& only_machine) {
        return std::make_unique<Connection>(client::LocalNodes{.count = nodes,
                                                               .threads = threads,
                                                               .program = program,
                                                               .slurm = slurm,
                                                               .only_machine = only_machine});
      }))
      .def("close", &Connection::close)
      .def("submit", submit)
      .def("status", status)
      .def("job_status", job_status)
      .def("results", results)
      .def("wait", wait)
      .def("attend", attend)
      .def("park", park)
      .def("file", &Connection::file)
      .def("is_temporary", &Connection::is_temporary)
      .def("can_compute", &Connection::can_compute)
      .def("last_survivor", &Connection::last_survivor)
      .def("fetch", fetch)
      .def("fetch_timeline", fetch_timeline)
      .def("write", write)
      .def("has_arrays_in", has_arrays_in)
      .def("cancel", change<Action::cancel>)
      .def("stop", change<Action::stop>)
      .def("begin_parking", change<Action::park>)
      .def("remove", change<Action::remove>)
      .def("rerun", rerun)
      .def("end", end);
}

void bind(py::module_& module) {
  os::fill_standard_descriptors();
  os::start_logging("client", spdlog::level::err);
  py::register_exception_translator(raise_failure);
  Py_AtExit(keep_other_threads_out);  // A daemon thread's call, and its cluster, may still run.
  os::load_plugins();
  module.attr("version") = adhex::release_number();
  module.def("private_queue", client::private_queue);
  py::class_<formats::LatestMemo>(module, "Memo").def(py::init());
  py::class_<Submission>(module, "Submission")
      .def(py::init(&prepare))
      .def("parameter", parameter_of)
      .def("describe", [](const Submission& self) { return as_json(self.prepared()); })
      .def("continuation", continuation);
  py::class_<ArchiveUse>(module, "ArchiveUse").def(py::init(&open_archive));
  module.def("archive_location", [](const std::filesystem::path& given) {
    return py::module_::import("os").attr("fsdecode")(py::bytes(os::archive_location(given)));
  });
  module.attr("default_archive_seconds") = client::default_archive_seconds;
  py::class_<Interrupt>(module, "Interrupt")
      .def(py::init())
      .def("watch", &Interrupt::watch)
      .def("set", &Interrupt::set);
  module.def("check_result_folder", formats::check_result_folder);
  module.def("write_folder", write_folder);
  module.def("check_timeline_file", formats::check_timeline_file);
  module.def("write_timeline", write_timeline);
  module.def("raise_doubt", doubt);
  module.def("doubt_names", doubt_names);
  bind_inputs(module);
  bind_connection(module);
}

}  // namespace
}  // namespace adhex::python

PYBIND11_MODULE(_core, module) { adhex::python::bind(module); }
