#include "core/inputs.hpp"

#include <pybind11/numpy.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <sys/mman.h>

#include "core/gil.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/conventions.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/hdf5_writer.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/arrays/options.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/declaration.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/inputs/use.hpp"
#include "formats/job/record.hpp"
#include "formats/job/section.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"
#include "model/equation.hpp"
#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/recorded_leads.hpp"

namespace adhex::python {
namespace {

namespace py = pybind11;

// As in _metadata.py and _arrays.py.
using AttributeParts = std::map<std::string, std::tuple<std::vector<double>, bool, std::string>>;
using AxisParts =
    std::tuple<std::string, std::vector<double>, std::string, std::vector<std::string>, std::string,
               std::optional<AttributeParts>, std::optional<int>>;
using MeshParts = std::tuple<AxisParts, std::vector<int>, py::buffer>;
using RemarkParts = std::tuple<std::string, std::vector<double>, std::vector<std::string>, bool>;
using MetadataParts =
    std::tuple<std::string, AttributeParts, std::vector<AxisParts>, std::vector<AxisParts>,
               std::vector<MeshParts>, bool, std::optional<double>, std::vector<RemarkParts>>;
using Column = std::pair<std::string, decltype(formats::TableColumn::cells)>;

/// Reads the NumPy array where it lies.
formats::ArrayView borrow(const py::buffer& array) {
  const std::shared_ptr<py::buffer_info> info(new py::buffer_info(array.request()),
                                              [](auto* last) { with_gil([&] { delete last; }); });
  return {.owner = info,
          .data = info->ptr,
          .dtype = array.attr("dtype").attr("str").cast<std::string>(),
          .shape = info->shape,
          .strides = info->strides};
}

formats::Attributes attributes_from(const AttributeParts& parts, const std::string& own_unit) {
  formats::Attributes attributes;
  for (const auto& [name, one] : parts) {
    attributes[name] = {std::get<0>(one), std::get<1>(one), std::get<2>(one)};
  }
  if (!own_unit.empty()) attributes["units"] = {.text = own_unit};
  return attributes;
}

std::vector<formats::StoredAxis> axes_from(const std::vector<AxisParts>& parts) {
  std::vector<formats::StoredAxis> axes;
  axes.reserve(parts.size());
  for (const auto& [name, coordinates, unit, labels, scale, attributes, along] : parts) {
    axes.push_back({name, scale, attributes_from(attributes.value_or(AttributeParts{}), unit),
                    coordinates, labels, along});
  }
  return axes;
}

char kind_of(const py::buffer& values) { return values.attr("dtype").attr("kind").cast<char>(); }

std::vector<formats::StoredMesh> meshes_from(const std::vector<MeshParts>& parts) {
  std::vector<formats::StoredMesh> meshes;
  meshes.reserve(parts.size());
  for (const auto& [about, axes, values] : parts) {
    meshes.push_back({axes_from({about}).front(), axes, borrow(values), kind_of(values),
                      values.attr("itemsize").cast<int>()});
  }
  return meshes;
}

std::vector<formats::Remark> remarks_from(const std::vector<RemarkParts>& parts) {
  std::vector<formats::Remark> remarks;
  remarks.reserve(parts.size());
  for (const auto& [name, numbers, texts, may_be_stale] : parts)
    remarks.push_back({name, numbers, texts, may_be_stale});
  return remarks;
}

Input described(const py::buffer& values, const MetadataParts& parts, bool in_grid_order) {
  const auto& [unit, attributes, axes, others, meshes, netcdf, fill, remarks] = parts;
  formats::Metadata metadata{.attributes = attributes_from(attributes, unit),
                             .axes = axes_from(axes),
                             .others = axes_from(others),
                             .meshes = meshes_from(meshes),
                             .kind = kind_of(values),
                             .bytes = values.attr("itemsize").cast<int>(),
                             .netcdf = netcdf,
                             .fill = fill};
  formats::take_remarks(remarks_from(remarks), borrow(values).shape, metadata);
  const auto array = std::make_shared<formats::Array>(formats::decoded(
      *formats::make_array(borrow(values), {.in_grid_order = in_grid_order}), metadata));
  return {.array = std::make_shared<formats::Array>(formats::by_labels(*array)),
          .unlabelled = array,
          .metadata = metadata};
}

Input placed(const py::buffer& values, const Point& spacing, const Point& origin) {
  return {formats::make_array(borrow(values)), Grid{.spacing = spacing, .origin = origin}};
}

std::vector<formats::TableColumn> columns_of(std::vector<Column> given) {
  std::vector<formats::TableColumn> columns;
  columns.reserve(given.size());
  for (auto& [heading, cells] : given) columns.push_back({heading, std::move(cells)});
  return columns;
}

Input table(std::vector<Column> given, const std::vector<RemarkParts>& remarks) {
  formats::Metadata metadata;
  formats::take_remarks(remarks_from(remarks), {}, metadata);
  const auto with_title = [&](formats::Array reading) {
    reading.title += metadata.title;
    return reading;
  };
  return {.array = std::make_shared<formats::Array>(formats::in_each_reading(
              *formats::make_table(columns_of(std::move(given))), with_title)),
          .metadata = metadata};
}

Input with_options(Input input, const std::string& options) {
  input.array = std::make_shared<formats::Array>(
      formats::with_options(*input.array, formats::split_options(options).options));
  return input;
}

/// What a table that describes an input adds to its name.
std::string options_of(const std::string& key, const std::string& json) {
  formats::Json table = formats::parse_document(json, formats::Syntax::json);
  table["data"] = "-";
  formats::fold_declarations(table, key);
  return table.is_string() ? table.get<std::string>().substr(1) : "";
}

std::vector<Column> points_of(const Input& input) {
  std::vector<Column> columns;
  for (auto& [heading, cells] : formats::columns_of_points(*input.unlabelled))
    columns.emplace_back(heading, std::move(cells));
  return columns;
}

py::array to_numpy(const formats::Array& array, const std::string& unit) {
  const auto change = formats::unit_change(array.description.unit, unit);
  const std::vector<double> values = formats::all_values(formats::converted(array, change));
  return py::array_t<double>(array.view.shape, values.data());
}

/// A function's field, and whether names have put its axes in their places. It is not resampled.
std::pair<py::array, bool> as_field(const Input& input, const std::string& unit, int components,
                                    const Point& spacing, const Point& origin) {
  const auto& axes = input.array->description.axes;
  const bool named = std::ranges::any_of(
      axes, [](const formats::Axis& axis) { return formats::spatial_axis(axis.name).has_value(); });
  const formats::Array field =
      formats::with_axes_as_xyz(*input.array, components, {.spacing = spacing, .origin = origin});
  for (int axis = 0; axis < 3 && field.affine; ++axis) {
    const auto last = static_cast<double>(field.view.shape[axis] - 1);
    const double first_off = (*field.affine)[axis][3] - origin[axis];
    const double last_off = first_off + last * ((*field.affine)[axis][axis] - spacing[axis]);
    if (last > 0 && std::max(std::abs(first_off), std::abs(last_off)) > 0.01 * spacing[axis]) {
      bad_input("its coordinates along {} are not those of the grid's cells", "xyz"[axis]);
    }
  }
  return {to_numpy(field, unit), named};
}

/// Not by way of JSON's text, which has no NaN.
py::object to_python(const formats::Json& value) {
  if (value.is_object()) {
    py::dict table;
    for (const auto& item : value.items()) table[py::str(item.key())] = to_python(item.value());
    return table;
  }
  if (value.is_array()) {
    py::list list;
    for (const formats::Json& item : value) list.append(to_python(item));
    return list;
  }
  if (value.is_number_float()) return py::float_(value.get<double>());
  return py::module_::import("json").attr("loads")(value.dump());
}

py::object read_keys(const std::filesystem::path& path) {
  return to_python(formats::blaming(path, [&] {
    formats::Json keys =
        formats::parse_document(formats::map_file(path).view(), formats::syntax_of(path));
    if (!keys.is_object()) formats::Entry(&keys, "").reject("a table");
    return keys;
  }));
}

std::vector<std::array<double, 4>> read_points(const std::filesystem::path& path) {
  return formats::blaming(path, [&] {
    formats::Array array = *formats::open_array(path);
    const bool has_times = array.view.shape.back() > 3;
    array =
        formats::as_declared(std::move(array), {"", path.string()},
                             {has_times ? formats::Use::times : formats::Use::positions}, {}, {});
    return setup::timed_points(std::make_shared<formats::Array>(std::move(array)));
  });
}

std::map<std::string, std::string> parameter_units(const std::optional<std::string>& model) {
  std::map<std::string, std::string> units;
  if (const auto* equation = model::find_equation(model.value_or("mitchell-schaeffer"))) {
    for (const auto& parameter : equation->info().parameters)
      units[parameter.name] = parameter.unit;
  }
  for (const auto& [conductivity, velocity] : velocity_names) units[velocity] = "m/s";
  return units;
}

/// Of a state's initial value.
std::string state_unit(const std::optional<std::string>& model, const std::string& state) {
  const auto* equation = model::find_equation(model.value_or("mitchell-schaeffer"));
  const bool in_millivolts = equation != nullptr && equation->info().is_in_millivolts() &&
                             equation->info().states.front().name == state;
  return in_millivolts ? "mV" : "1";
}

/// Of a contiguous array. NumPy's tobytes() is slow on large ones, with one thread and small pages.
py::bytes copy_to_bytes(const py::buffer& array) {
  constexpr std::size_t part = std::size_t{2} << 20;
  const py::buffer_info info = array.request();
  const auto size = static_cast<std::size_t>(info.size * info.itemsize);
  py::bytes copy(nullptr, size);
  char* const out = PyBytes_AS_STRING(copy.ptr());
  void* pages = out;
  std::size_t room = size;
  if (std::align(part, part, pages, room) != nullptr)
    madvise(pages, room / part * part, MADV_HUGEPAGE);
  formats::parallel_for((size + part - 1) / part, 0, [&](std::size_t number) {
    const std::size_t first = number * part;
    std::memcpy(out + first, static_cast<const char*>(info.ptr) + first,
                std::min(part, size - first));
  });
  return copy;
}

}  // namespace

void bind_inputs(py::module_& module) {
  py::class_<Input>(module, "Array")
      .def(py::init(&described))
      .def(py::init(&placed))
      .def(py::init(&table))
      .def("has_unit", [](const Input& self) { return !self.array->description.unit.empty(); })
      .def("values",
           [](const Input& self, const std::string& unit) { return to_numpy(*self.array, unit); })
      .def("title", [](const Input& self) { return self.metadata.title; })
      .def("with_options", with_options)
      .def("field", as_field)
      .def("points", points_of)
      .def("write", [](const Input& self, const std::filesystem::path& path) {
        formats::blaming(path, [&] { formats::write_hdf5(path, *self.unlabelled, self.metadata); });
      });
  module.attr("attribute_names") =
      std::vector<std::string>(formats::attribute_names.begin(), formats::attribute_names.end());
  module.def("hash_of", [](const py::buffer& values) {
    return formats::hash_in_memory(borrow(values)).hex();
  });
  module.def("copy_to_bytes", copy_to_bytes);
  module.def("axis_meaning", formats::axis_meaning);
  module.def("other_level_in", formats::other_level_in);
  module.def("hints_in", formats::hints_in);
  module.attr("own_name_key") = formats::own_name_key;
  module.def("is_read_elsewhere", formats::is_read_elsewhere);
  module.def("values_to_read", formats::values_to_read);
  module.def("options_of", options_of);
  module.def("refuse_mesh_of_text", formats::refuse_mesh_of_text);
  module.def("with_tables_unit", formats::with_tables_unit);
  module.def("array_file_of", formats::array_file_of);
  module.def("is_table_of_points", [](std::vector<Column> given) {
    return formats::is_table_of_points(columns_of(std::move(given)));
  });
  module.def("read_points", read_points);
  module.def("read_leads", [](const std::filesystem::path& path, const py::function& is_lead) {
    setup::LeadTable table = setup::read_lead_table(
        path, [&](const std::string& name) { return py::bool_(is_lead(name)); });
    return py::make_tuple(table.headings, table.values, table.interval, table.notes);
  });
  module.def("read_keys", read_keys);
  module.def("parameter_units", parameter_units);
  module.def("state_unit", state_unit);
}

}  // namespace adhex::python
