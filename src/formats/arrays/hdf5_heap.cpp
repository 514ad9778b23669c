#include "formats/arrays/hdf5_heap.hpp"

#include <map>

#include "base/error.hpp"
#include "formats/mapping.hpp"

namespace adhex::formats {
namespace {

constexpr const char* heap_link_tag = "adhex: a link to a global heap";

void require_of_heap(bool holds) {
  if (!holds) bad_input("it is damaged where it keeps its texts and lists");
}

/// The little-endian number of `width` bytes at `place`.
std::uint64_t heap_number(std::string_view bytes, std::size_t place, std::size_t width) {
  require_of_heap(place <= bytes.size() && width <= bytes.size() - place);
  std::uint64_t number = 0;
  while (width-- > 0) number = number << 8 | static_cast<unsigned char>(bytes[place + width]);
  return number;
}

/// A conversion to our opaque type, which leaves the stored bytes as they are.
herr_t keep_heap_link(hid_t /*from*/, hid_t to, H5T_cdata_t* step, std::size_t /*count*/,
                      std::size_t /*stride*/, std::size_t /*spare_stride*/, void* /*values*/,
                      void* /*spare*/, hid_t /*transfer*/) {
  if (step->command != H5T_CONV_INIT) return 0;
  char* tag = H5Tget_tag(to);
  const bool is_ours = tag != nullptr && std::string_view(tag) == heap_link_tag;
  H5free_memory(tag);
  return is_ours ? 0 : -1;
}

/// The size of each object, by its index, in the heap with which `rest` begins.
std::map<std::uint64_t, std::uint64_t> heap_objects(std::string_view rest, std::size_t size_width) {
  const auto padded = [](std::uint64_t size) { return (size + 7) / 8 * 8; };
  const std::size_t header = padded(8 + size_width);  // Of the heap, and of each object.
  const std::uint64_t end = heap_number(rest, 8, size_width);
  require_of_heap(rest.starts_with("GCOL\1") && end <= rest.size());
  std::map<std::uint64_t, std::uint64_t> sizes;
  for (std::uint64_t place = header; place + header <= end;) {
    const std::uint64_t index = heap_number(rest, place, 2);
    const std::uint64_t size = heap_number(rest, place + 8, size_width);
    // Object 0 is the free space, whose size counts its header.
    const std::uint64_t taken = index == 0 ? size : header + padded(size);
    require_of_heap(size <= end && taken >= header && taken <= end - place);
    require_of_heap(index == 0 || sizes.emplace(index, size).second);
    place += taken;
  }
  return sizes;
}

}  // namespace

void require_sound_heaps(const Hdf5Id& object, std::size_t count, std::size_t element_bytes,
                         const Hdf5Read& read) {
  const Hdf5Id file(H5Iget_file_id(*object));
  const Hdf5Id creation(H5Fget_create_plist(*file));
  std::size_t address_width = 0;
  std::size_t size_width = 0;
  hsize_t base = 0;
  H5Pget_sizes(*creation, &address_width, &size_width);
  H5Pget_userblock(*creation, &base);

  // A stored value has its length, its heap's address, and its index there.
  const std::size_t link_bytes = 4 + address_width + 4;
  const Hdf5Id link_type(H5Tcreate(H5T_OPAQUE, link_bytes));
  H5Tset_tag(*link_type, heap_link_tag);
  [[maybe_unused]] static const herr_t registered =
      H5Tregister(H5T_PERS_SOFT, "heap link", *Hdf5Id(H5Tvlen_create(H5T_NATIVE_CHAR)), *link_type,
                  keep_heap_link);
  std::string links(count * link_bytes, '\0');
  if (read(*link_type, links.data()) < 0) return;  // The caller's own read fails too.

  std::string name(H5Fget_name(*file, nullptr, 0), '\0');
  H5Fget_name(*file, name.data(), name.size() + 1);
  const Bytes whole = map_file(name);
  std::map<std::uint64_t, std::map<std::uint64_t, std::uint64_t>> heaps;
  for (std::size_t link = 0; link < links.size(); link += link_bytes) {
    const std::uint64_t address = heap_number(links, link + 4, address_width);
    if (address == 0) continue;  // No value was stored.
    require_of_heap(address < whole.size() && base + address < whole.size());
    auto& sizes = heaps[address];
    if (sizes.empty()) sizes = heap_objects(whole.view().substr(base + address), size_width);
    const auto found = sizes.find(heap_number(links, link + 4 + address_width, 4));
    require_of_heap(found != sizes.end() &&
                    found->second == heap_number(links, link, 4) * element_bytes);
  }
}

}  // namespace adhex::formats
