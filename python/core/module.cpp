// adhex._core: the C++ client, with records as JSON text and arrays as buffers. Since it never uses
// NumPy's C interface, one build serves every version of NumPy.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "client/status_json.hpp"
#include "core/connection.hpp"
#include "os/log.hpp"
#include "os/plugins.hpp"

namespace adhex::python {
namespace {

namespace py = pybind11;
using client::Client;
using client::Submission;

template <class T>
std::string as_json(const T& value) {
  return client::to_text(client::to_json(value));
}

/// Reads the NumPy array where it lies.
formats::ArrayPtr borrow_array(const py::buffer& array) {
  const std::shared_ptr<py::buffer_info> info(new py::buffer_info(array.request()), [](auto* last) {
    const py::gil_scoped_acquire gil;
    delete last;
  });
  return formats::make_array({.owner = info,
                              .data = info->ptr,
                              .dtype = array.attr("dtype").attr("str").cast<std::string>(),
                              .shape = info->shape,
                              .strides = info->strides});
}

/// For the cluster of `connection`, or if that is null, for any.
Submission prepare(const std::string& json, const std::filesystem::path& folder,
                   const std::map<std::string, py::buffer>& arrays, Connection* connection) {
  formats::Arrays found{.folder = folder};
  for (const auto& [name, array] : arrays) found.memory[name] = borrow_array(array);
  const auto parse = [&] { return formats::parse_job(json, formats::Syntax::json, found); };
  if (connection != nullptr) return connection->call([&](Client& c) { return c.prepare(parse()); });
  std::atomic<bool> interrupt = false;
  return interruptibly(interrupt, {}, [&] {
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

py::tuple fetch(Connection& connection, JobId id, bool preview) {
  py::dict arrays;
  std::string json;
  connection.call([&](Client& client) {
    client.with_result(id, preview, [&](formats::Result& result) {
      formats::assemble_outputs(result, allocate(result, arrays), client.streams());
      json = formats::result_json(result);
    });
  });
  return py::make_tuple(json, arrays);
}

void write(Connection& connection, JobId id, const std::filesystem::path& folder,
           const std::string& format) {
  const client::Download download{.format = formats::parse_array_format(format)};
  connection.call([&](Client& client) { client.write_result(id, folder, download); });
}

std::string submit(Connection& connection, const Submission& submission, const std::string& queue,
                   const std::string& key) {
  return as_json(connection.call([&](Client& c) { return c.submit(submission, queue, key); }));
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

void wait(Connection& connection, JobId id, std::optional<double> timeout,
          const Submission* source) {
  connection.call([&](Client& client) { client.wait(id, {}, source); }, timeout);
}

template <jobs::ChangeJob::Action action>
std::string change(Connection& connection, JobId id) {
  return as_json(connection.call([&](Client& client) { return client.change(id, action); }));
}

void discard(Connection& connection, JobId id, double timeout) {
  connection.call([&](Client& client) { client.discard(id); }, timeout);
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
      .def("fetch", fetch)
      .def("write", write)
      .def("cancel", change<Action::cancel>)
      .def("stop", change<Action::stop>)
      .def("remove", change<Action::remove>)
      .def("discard", discard);
}

void bind(py::module_& module) {
  os::start_logging("client", spdlog::level::err);
  py::register_exception_translator(raise_failure);
  os::load_plugins();
  module.attr("version") = ADHEX_VERSION;
  module.def("private_queue", client::private_queue);
  py::class_<Submission>(module, "Submission")
      .def(py::init(&prepare))
      .def("describe", [](const Submission& self) { return as_json(self.prepared()); });
  bind_connection(module);
}

}  // namespace
}  // namespace adhex::python

PYBIND11_MODULE(_core, module) { adhex::python::bind(module); }
