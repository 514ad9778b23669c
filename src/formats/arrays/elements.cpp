#include "formats/arrays/elements.hpp"

#include <algorithm>
#include <utility>

#include "formats/arrays/dtype.hpp"
#include "formats/mapping.hpp"

namespace adhex::formats {
namespace {

/// Visits the address of each number, in C order.
void for_each_address(const ArrayView& view, const std::function<void(const char*)>& visit) {
  if (std::ranges::count(view.shape, 0) > 0) return;
  Shape index(view.shape.size());
  for (const char* at = static_cast<const char*>(view.data);;) {
    visit(at);
    std::size_t axis = index.size();
    for (; axis > 0 && index[axis - 1] == view.shape[axis - 1] - 1; --axis) {
      at -= std::exchange(index[axis - 1], 0) * view.strides[axis - 1];
    }
    if (axis == 0) return;
    ++index[axis - 1];
    at += view.strides[axis - 1];
  }
}

}  // namespace

void for_each_batch(const ArrayView& view, const std::function<void(std::span<double>)>& visit) {
  constexpr std::int64_t batch = 4096;
  constexpr int batches_between_trims = 1024;
  const Dtype dtype(view.dtype);
  ArrayView rows = view;
  const std::int64_t length = view.shape.empty() ? 1 : view.shape.back();
  const std::int64_t stride = view.shape.empty() ? 0 : view.strides.back();
  if (!rows.shape.empty()) rows.shape.pop_back();
  std::vector<double> values(batch);
  std::int64_t count = 0;
  std::int64_t batches = 0;
  for_each_address(rows, [&](const char* row) {
    for (std::int64_t done = 0; done < length;) {
      const std::int64_t more = std::min(length - done, batch - count);
      dtype.read(row + done * stride, stride, more, &values[count], 1);
      done += more;
      count = (count + more) % batch;
      if (count > 0) continue;
      visit(values);
      if (++batches % batches_between_trims == 0) trim_mappings();
    }
  });
  visit(std::span(values).first(count));
}

void for_each_stored(const ArrayView& view, const std::function<void(double)>& visit) {
  for_each_batch(
      view, [&](std::span<double> values) { std::ranges::for_each(values, std::cref(visit)); });
}

std::vector<double> all_values(const Array& array) {
  std::vector<double> values;
  for_each_stored(array.view, [&](double stored) {
    values.push_back(array.convert ? array.convert(stored) : stored);
  });
  return values;
}

Array picked(Array array, std::size_t axis, const std::vector<std::size_t>& places) {
  ArrayView slice = array.view;
  const std::int64_t size = Dtype(slice.dtype).size();
  slice.shape[axis] = 1;
  const std::uint64_t slice_bytes = packed_size(slice.shape, size);
  const Writable room = make_scratch(slice_bytes * places.size());
  char* next = room.data.get();
  for (const std::size_t place : places) {
    slice.data = static_cast<const char*>(array.view.data) +
                 static_cast<std::int64_t>(place) * slice.strides[axis];
    for_each_address(slice, [&](const char* at) { next = std::copy_n(at, size, next); });
  }
  array.view.owner = room.data;
  array.view.data = room.data.get();
  array.view.shape[axis] = std::ssize(places);
  array.view.strides = packed_strides(slice.shape, size, Order::c);
  array.view.strides[axis] = static_cast<std::int64_t>(slice_bytes);
  return array;
}

void reverse_axis(ArrayView& view, std::size_t axis) {
  view.data = static_cast<const char*>(view.data) + (view.shape[axis] - 1) * view.strides[axis];
  view.strides[axis] = -view.strides[axis];
}

}  // namespace adhex::formats
