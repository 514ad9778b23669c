// adhex._core: the C++ client, with records as JSON text and arrays as buffers. Since it never uses
// NumPy's C interface, one build serves every version of NumPy.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <spdlog/spdlog.h>

#include "client/status_json.hpp"
#include "core/connection.hpp"
#include "core/inputs.hpp"
#include "formats/doubts/doubts.hpp"
#include "formats/job/derived.hpp"
#include "formats/memo.hpp"
#include "os/log.hpp"
#include "os/plugins.hpp"
#include "os/process.hpp"
#include "protocol/release.hpp"

namespace adhex::python {
namespace {

namespace py = pybind11;
using client::Client;
using client::Submission;

template <class T>
std::string as_json(const T& value) {
  return client::to_text(client::to_json(value));
}

/// What Python's functions derive from a job.
formats::JobFile derived(formats::JobFile file, const std::string& use) {
  if (use == "misfit") return formats::misfit_of(std::move(file));
  return use == "bounds" ? formats::within_bounds(std::move(file)) : file;
}

/// For the cluster of `connection`, or if that is null, for any.
Submission prepare(const std::string& json, const std::filesystem::path& folder,
                   const std::map<std::string, Input>& arrays, const std::string& use,
                   std::shared_ptr<formats::Memo> memo, Connection* connection) {
  formats::Arrays found{.folder = folder, .memo = std::move(memo)};
  for (const auto& [name, input] : arrays) {
    found.memory[name] = input.array;
    if (input.grid) found.grids[name] = *input.grid;
  }
  const auto parse = [&] {
    return derived(formats::parse_job(json, formats::Syntax::json, found), use);
  };
  if (connection != nullptr) return connection->call([&](Client& c) { return c.prepare(parse()); });
  std::atomic<bool> interrupt = false;
  return interruptibly(interrupt, {}, 0, [&] {
    return Submission(parse(), {.interrupted = [&] { return interrupt.load(); }});
  });
}

/// Makes a NumPy array in `arrays` for each output, and returns their memory.
std::map<std::string, std::span<double>> allocate(const formats::Result& result, py::dict& arrays) {
  const py::gil_scoped_acquire gil;
  std::map<std::string, std::span<double>> memory;
  for (const formats::ResultArray& output : formats::arrays_of(result)) {
    const py::buffer array = py::module_::import("numpy").attr("empty")(output.shape);
    arrays[output.name.c_str()] = array;
    const py::buffer_info info = array.request(true);
    memory[output.name] = {static_cast<double*>(info.ptr), static_cast<std::size_t>(info.size)};
  }
  return memory;
}

py::tuple fetch(Connection& connection, JobId id, bool preview, bool even_if_doubted) {
  py::dict arrays;
  std::string json;
  connection.call([&](Client& client) {
    client.with_result(
        id, preview,
        [&](formats::Result& result) {
          formats::assemble_outputs(result, allocate(result, arrays), client.streams());
          json = formats::result_json(result);
        },
        even_if_doubted);
  });
  return py::make_tuple(json, arrays);
}

void write(Connection& connection, JobId id, const std::filesystem::path& folder,
           const std::string& format, bool even_if_doubted) {
  const client::Download download{.format = formats::parse_array_format(format),
                                  .even_if_doubted = even_if_doubted};
  connection.call([&](Client& client) { client.write_result(id, folder, download); });
}

/// If this fails, the cluster cancels the job by itself.
void try_to_discard(Connection& connection, JobId id, double timeout) {
  try {
    connection.call([&](Client& client) { client.discard(id); }, timeout);
  } catch (const std::exception& error) {
    spdlog::debug("job {} is left on the cluster: {}", id, error.what());
  }
}

/// After Ctrl-C nobody would learn the id of an attended job, so that is discarded here.
std::string submit(Connection& connection, const Submission& submission, const std::string& queue,
                   const std::string& key, const std::tuple<bool, bool, JobId>& tie) {
  const jobs::Tie tied{std::get<0>(tie), std::get<1>(tie), std::get<2>(tie)};
  constexpr double seconds_for_an_answer = 3;
  std::optional<client::Accepted> accepted;
  try {
    connection.call([&](Client& c) { accepted = c.submit(submission, queue, key, tied); }, {},
                    tied.attended ? seconds_for_an_answer : 0);
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  } catch (const py::error_already_set&) {
    if (accepted && tied.attended) try_to_discard(connection, accepted->id, seconds_for_an_answer);
    throw;
  }
  return as_json(accepted.value());
}

std::string status(Connection& connection, std::optional<JobId> id) {
  return connection.call(
      [&](Client& c) { return id ? as_json(c.status(*id)) : as_json(c.status()); });
}

std::vector<std::string> results(Connection& connection, const std::optional<std::string>& queue) {
  std::vector<std::string> lines;
  connection.call([&](Client& client) {
    client.results(queue, 0, false, [&](const JobSummary& job) { lines.push_back(as_json(job)); });
  });
  return lines;
}

/// Returns whether the job was cancelled because nobody had waited for it.
bool wait(Connection& connection, JobId id, std::optional<double> timeout, const Submission* source,
          bool or_paused) {
  const auto wait = [&](Client& client) { return client.wait(id, {}, source, or_paused); };
  return connection.call(wait, timeout).abandoned;
}

void attend(Connection& connection, JobId id) {
  connection.call([&](Client& client) { client.attend(id); });
}

template <jobs::ChangeJob::Action action>
std::string change(Connection& connection, JobId id) {
  return as_json(connection.call([&](Client& client) { return client.change(id, action); }));
}

std::string rerun(Connection& connection, JobId id, const std::string& queue) {
  return as_json(connection.call([&](Client& client) { return client.rerun(id, queue); }));
}

/// Ends the job. With `keep_result`, one that has a result or finished iterations stays.
bool abandon(Connection& connection, JobId id, bool keep_result, double timeout) {
  using Action = jobs::ChangeJob::Action;
  const auto end = [&](Client& client) {
    if (keep_result) {
      const JobStatus status = client.status(id);
      const bool iterated = !has_ended(status.summary.state) && status.history.size() > 1;
      const JobState state = client.change(id, iterated ? Action::stop : Action::cancel).state;
      if (iterated) client.wait(id);
      if (iterated || state == JobState::done) return true;
    }
    client.discard(id);
    return false;
  };
  return connection.call(end, timeout);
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
      .def(py::init([](const std::filesystem::path& program, int nodes, int threads) {
        return std::make_unique<Connection>(
            client::LocalNodes{.count = nodes, .threads = threads, .program = program});
      }))
      .def("close", &Connection::close)
      .def("submit", submit)
      .def("status", status)
      .def("results", results)
      .def("wait", wait)
      .def("attend", attend)
      .def("file", &Connection::file)
      .def("fetch", fetch)
      .def("write", write)
      .def("cancel", change<Action::cancel>)
      .def("stop", change<Action::stop>)
      .def("remove", change<Action::remove>)
      .def("rerun", rerun)
      .def("abandon", abandon);
}

void bind(py::module_& module) {
  os::fill_standard_descriptors();
  os::start_logging("client", spdlog::level::err);
  py::register_exception_translator(raise_failure);
  os::load_plugins();
  module.attr("version") = adhex::release_number();
  module.def("private_queue", client::private_queue);
  py::class_<formats::Memo, std::shared_ptr<formats::Memo>>(module, "Memo").def(py::init());
  py::class_<Submission>(module, "Submission")
      .def(py::init(&prepare))
      .def("describe", [](const Submission& self) { return as_json(self.prepared()); });
  py::class_<Interrupt>(module, "Interrupt")
      .def(py::init())
      .def("watch", &Interrupt::watch)
      .def("set", &Interrupt::set);
  module.def("check_result_folder", formats::check_result_folder);
  module.def("raise_doubt", doubt);
  bind_inputs(module);
  bind_connection(module);
}

}  // namespace
}  // namespace adhex::python

PYBIND11_MODULE(_core, module) { adhex::python::bind(module); }
