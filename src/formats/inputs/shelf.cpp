#include "formats/inputs/shelf.hpp"

#include <algorithm>

#include "formats/blame.hpp"
#include "formats/inputs/fibre_axes.hpp"
#include "formats/inputs/mask_values.hpp"
#include "formats/memo.hpp"
#include "formats/text.hpp"

namespace adhex::formats {

ArrayPtr ArrayShelf::open(const FieldSpec& spec) {
  const std::string& name = *spec.array();
  if (open_.contains(name)) return open_.at(name);
  const Arrays& arrays = file_.arrays;
  const auto open_file = [&] {
    if (arrays.memo) arrays.memo->watch(array_file_of(arrays.folder / name));
    return open_array(arrays.folder / name);
  };
  Array array =
      arrays.memory.contains(name) ? *arrays.memory.at(name) : blaming(describe(spec), [&] {
        return *Memo::recall(arrays.memo.get(), "file " + name, open_file);
      });
  if (!array.note.empty()) reporter_for(spec).note(array.note);
  if (arrays.grids.contains(name)) {
    array.affine = affine_of(arrays.grids.at(name));
    array.description.in_grid_order = true;
  }
  return open_[name] = std::make_shared<Array>(std::move(array));
}

Reporter ArrayShelf::reporter_for(const FieldSpec& spec) {
  return {describe(spec), file_.accepted, notes_};
}

ArrayPtr ArrayShelf::get(const FieldSpec& spec) {
  if (spec.array() == nullptr) return nullptr;
  const Use use = use_of(spec, file_);
  ArrayPtr& array = read_[{*spec.array(), use}];
  if (array) return array;
  const ArrayPtr given = open(spec);
  array = blaming(describe(spec), [&] { return read_for(use, *given, file_, reporter_for(spec)); });
  if (array->affine && use.is_field()) images_.push_back({describe(spec), array, use.components()});
  return array;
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
    array = oriented(array, use.components(), grid, images_, reporter);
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
