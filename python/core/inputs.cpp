#include "core/inputs.hpp"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "core/gil.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/volume.hpp"
#include "formats/job/section.hpp"
#include "formats/mapping.hpp"
#include "model/equation.hpp"

namespace adhex::python {
namespace {

namespace py = pybind11;

using AxisParts = std::tuple<std::string, std::vector<double>, std::string>;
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

Input described(const py::buffer& values, const std::string& unit,
                const std::vector<AxisParts>& axes, bool in_grid_order) {
  formats::Description description{.unit = unit, .in_grid_order = in_grid_order};
  for (const auto& [name, coordinates, own_unit] : axes) {
    description.axes.push_back({name, coordinates, own_unit});
  }
  return {formats::make_array(borrow(values), std::move(description))};
}

Input placed(const py::buffer& values, const Point& spacing, const Point& origin) {
  return {formats::make_array(borrow(values)), Grid{.spacing = spacing, .origin = origin}};
}

Input table(std::vector<Column> given) {
  std::vector<formats::TableColumn> columns;
  columns.reserve(given.size());
  for (auto& [heading, cells] : given) columns.push_back({heading, std::move(cells)});
  return {formats::make_table(columns)};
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

/// Rows of x, y, z and time, which is NaN where there is none.
std::vector<std::array<double, 4>> read_points(const std::filesystem::path& path) {
  return formats::blaming(path, [&] {
    const formats::ArrayPtr table = formats::open_array(path);
    const formats::Shape& shape = table->view.shape;
    if (shape.size() != 2 || shape[0] == 0 || shape[1] < 3 || shape[1] > 5) {
      bad_input("it has the shape {}, and not rows of x, y, z and time", formats::to_string(shape));
    }
    const formats::Volume volume = formats::Volume::of(table, 1).value();
    std::vector<std::array<double, 4>> points(shape[0], {0, 0, 0, NAN});
    for (int row = 0; row < shape[0]; ++row) {
      for (int i = 0; i < std::min<int>(shape[1], 4); ++i)
        volume.read({row, i, 0}, &points[row][i]);
      if (formats::is_missing_time(points[row][3])) points[row][3] = NAN;
    }
    return points;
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

}  // namespace

void bind_inputs(py::module_& module) {
  py::class_<Input>(module, "Array")
      .def(py::init(&described))
      .def(py::init(&placed))
      .def(py::init(&table));
  module.def("read_points", read_points);
  module.def("read_keys", read_keys);
  module.def("parameter_units", parameter_units);
  module.def("in_unit", formats::in_unit);
}

}  // namespace adhex::python
