#include "formats/inputs/shelf.hpp"

#include <algorithm>
#include <numeric>

#include "formats/blame.hpp"
#include "formats/inputs/fibre_axes.hpp"
#include "formats/inputs/mask_values.hpp"
#include "formats/limits.hpp"
#include "formats/memo.hpp"
#include "formats/text.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

bool is_parameter_that_may_be_zero(const FieldSpec& spec, const JobFile& file) {
  return std::ranges::any_of(model::find_equation(file.model)->info().parameters,
                             [&](const model::ParameterInfo& info) {
                               return spec.key.ends_with('.' + info.name) && allows(info.sign, 0);
                             });
}

Support support_of(const FieldSpec& spec, const Use& use, const JobFile& file) {
  if (spec.key == "grid.mask") return Support::tissue;
  if (use.kind == Use::times) return Support::recorded;
  if (spec.key.starts_with("beat") && spec.key.find(".initial") != std::string::npos)
    return Support::may_be_zero;
  if (spec.key == "fit.regions" || is_parameter_that_may_be_zero(spec, file))
    return Support::may_be_zero;
  // Where a stimulus, a cotangent or a lead field is 0 says nothing of tissue or times.
  const bool of_tissue = !spec.key.starts_with("beat") && !spec.key.starts_with("signals");
  return of_tissue ? Support::all_tissue : Support::anywhere;
}

/// It may have the grid's shape, or that of a turned image.
std::uint64_t most_plain_values(const FieldSpec& spec, const JobFile& file,
                                const std::vector<NamedField>& turned) {
  if (!file.grid.shape || !use_of(spec, file).is_field()) return most_array_values;
  const Index& shape = *file.grid.shape;
  double values = std::max(3.0 * shape[0] * shape[1] * shape[2], 5.0 * most_electrodes);
  for (const NamedField& image : turned) {
    const Shape& own = image.array->view.shape;
    values =
        std::max(values, std::accumulate(own.begin(), own.end(), 3.0, [](double all, auto extent) {
                   return all * static_cast<double>(extent);
                 }));
  }
  return static_cast<std::uint64_t>(std::min<double>(values, most_array_values));
}

}  // namespace

ArrayPtr ArrayShelf::open(const FieldSpec& spec) {
  const std::string& name = *spec.array();
  if (open_.contains(name)) return open_.at(name);
  const Arrays& arrays = file_.arrays;
  const auto open_file = [&] {
    if (name.starts_with('<') && name.ends_with('>')) {
      bad_input("it was an array in Python's memory. Put its file here, or use `adhex rerun`");
    }
    const std::filesystem::path file = array_file_of(arrays.folder / name);
    arrays.memo ? arrays.watch().add_with_mappings(file) : arrays.watch().add(file);
    return open_array(arrays.folder / name, most_plain_values(spec, file_, turned()));
  };
  Array array =
      arrays.memory.contains(name) ? *arrays.memory.at(name) : blaming(describe(spec), [&] {
        return *Memo::recall(arrays.memo.get(), "file " + name, open_file);
      });
  if (!array.note.empty()) reporter_for(spec).note(array.note);
  if (arrays.grids.contains(name)) {
    array.affine = affine_of(arrays.grids.at(name));
    array.description.in_grid_order = true;
    // A result has 0 where its tissue stops a front, and no conductivity is 0.
    constexpr double slowest = 1e-3;  // m/s
    if (spec.is_velocity)
      array = converted(std::move(array), [=](double speed) { return std::max(speed, slowest); });
  }
  return open_[name] = std::make_shared<Array>(std::move(array));
}

Reporter ArrayShelf::reporter_for(const FieldSpec& spec) {
  return {describe(spec), file_.accepted, notes_};
}

ArrayPtr ArrayShelf::read(const FieldSpec& spec, const Reporter& reporter) {
  Array array = *open(spec);
  return blaming(describe(spec),
                 [&] { return read_for(spec, std::move(array), file_, grid_, reporter); });
}

ArrayPtr ArrayShelf::get(const FieldSpec& spec) {
  if (spec.array() == nullptr) return nullptr;
  const Use use = use_of(spec, file_);
  ArrayPtr& array = read_[{*spec.array(), use}];
  if (array) return array;
  array = read(spec, reporter_for(spec));
  if (use.is_field()) fields_.push_back(spec);
  return array;
}

void ArrayShelf::settle(const Grid& grid) {
  grid_.shape = grid.shape;
  grid_.spacing = grid.spacing;
  grid_.origin = grid.origin;
  std::vector<std::string> said_before;
  for (const FieldSpec& spec : fields_) {
    const Array& given = *open(spec);
    if (given.description.axes.empty() && given.headings.empty() && given.title.empty() &&
        given.declared.empty() && given.description.unit.empty())
      continue;
    const Use use = use_of(spec, file_);
    try {
      read_[{*spec.array(), use}] = read(spec, {describe(spec), file_.accepted, said_before});
    } catch (const Failure&) {
      // An array that has been replaced in memory need not suit the grid.
      if (!spec.array()->starts_with("<inputs.replaced")) throw;
    }
  }
}

NamedField ArrayShelf::named(const FieldSpec& spec) const {
  const Use use = use_of(spec, file_);
  return {describe(spec), read_.at({*spec.array(), use}), use.components(),
          support_of(spec, use, file_)};
}

std::vector<NamedField> ArrayShelf::turned() const {
  std::vector<NamedField> found;
  for (const FieldSpec& spec : fields_) {
    if (NamedField field = named(spec); is_turned(field)) found.push_back(std::move(field));
  }
  return found;
}

std::vector<std::string> ArrayShelf::turned_names() const {
  std::vector<std::string> names;
  for (const FieldSpec& spec : fields_) {
    if (is_turned(named(spec))) names.push_back(*spec.array());
  }
  return names;
}

bool ArrayShelf::follows_turned() const {
  return std::ranges::any_of(placed_, [&](const auto& entry) {
    return entry.second && entry.second->affine && !read_.at(entry.first)->affine;
  });
}

ArrayPtr ArrayShelf::get(const FieldSpec& spec, const Grid& grid) {
  ArrayPtr array = get(spec);
  if (!array) return nullptr;
  const Use use = use_of(spec, file_);
  ArrayPtr& placed = placed_[{*spec.array(), use}];
  if (placed) return placed;
  const Reporter reporter = reporter_for(spec);
  const auto place = [&] {
    if (use.kind == Use::mask) weigh_mask_values(array, reporter);
    const std::optional<FieldSpec>& mask = file_.grid.mask;
    const ArrayPtr tissue = mask && mask->key != spec.key ? get(*mask, grid) : nullptr;
    array = oriented(named(spec), grid, turned(), tissue, reporter);
    return use.kind == Use::fibres ? along_world_axes(array, reporter) : array;
  };
  return placed = blaming(describe(spec), [&] {
           return Memo::recall(memo_for(spec), "placed " + memo_key(spec), place);
         });
}

std::vector<std::string> ArrayShelf::names() const {
  std::vector<std::string> names;
  for (const auto& entry : open_) names.push_back(entry.first);
  return names;
}

std::string memo_key(const FieldSpec& spec) { return spec.key + ' ' + *spec.array(); }

std::string describe(const FieldSpec& spec) {
  if (spec.array() == nullptr) return spec.key;
  return fmt::format("{} ({})", spec.key, excerpt(*spec.array(), 200));
}

}  // namespace adhex::formats
