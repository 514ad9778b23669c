// MessagePack encoding of ADHEX_FIELDS structs, enums, variants, Bytes and standard containers.
// It is slow to compile: include it in .cpp files only.
#pragma once

#include <msgpack.hpp>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <type_traits>
#include <variant>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/fields.hpp"
#include "base/shared_list.hpp"

namespace adhex::codec_detail {

/// The buffer that this thread is decoding. Decoded Bytes share it instead of copying.
inline const Bytes*& source() {
  thread_local const Bytes* bytes = nullptr;
  return bytes;
}

/// The number under which a variant's alternative is encoded. That is its place, unless it states a
/// `stored_number`. Alternatives that all state one may be reordered, and have others put between.
template <class Alternative>
constexpr std::size_t number_of(std::size_t place) {
  if constexpr (requires { Alternative::stored_number; }) return Alternative::stored_number;
  return place;
}

template <class... Ts>
constexpr bool have_distinct_numbers() {
  std::size_t place = 0;
  std::array numbers{number_of<Ts>(place++)...};
  std::ranges::sort(numbers);
  return std::ranges::adjacent_find(numbers) == numbers.end();
}

template <std::size_t index = 0, class Variant>
void convert_alternative(std::size_t wanted, const msgpack::object& object, Variant& variant) {
  if constexpr (index == std::variant_size_v<Variant>) {
    throw msgpack::type_error();
  } else if (wanted == number_of<std::variant_alternative_t<index, Variant>>(index)) {
    object.convert(variant.template emplace<index>());
  } else {
    convert_alternative<index + 1>(wanted, object, variant);
  }
}

}  // namespace adhex::codec_detail

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <class T>
  struct pack<T, std::enable_if_t<adhex::HasFields<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      if constexpr (requires { value.folded(); }) {
        if (const auto folded = value.folded()) return (*this)(out, *folded);
      }
      value.with_fields([&](const auto&... fields) {
        std::uint32_t left = sizeof...(fields);
        if constexpr (requires { value.unwritten_fields(); }) left -= value.unwritten_fields();
        out.pack_array(left);
        ((left > 0 ? void((out.pack(fields), --left)) : void()), ...);
      });
      return out;
    }
  };

  template <class T>
  struct convert<T, std::enable_if_t<adhex::HasFields<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      if constexpr (requires { T::from_stored_text(""); }) {
        if (in.type == type::STR) {
          value = T::from_stored_text(in.as<std::string>());
          return in;
        }
      }
      if (in.type != type::ARRAY) throw type_error();
      value.with_fields([&](auto&... fields) {
        [[maybe_unused]] std::uint32_t next = 0;
        ((next < in.via.array.size ? void(in.via.array.ptr[next++].convert(fields)) : void()), ...);
      });
      if constexpr (requires { value.unfold(); }) value.unfold();
      return in;
    }
  };

  template <class T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, T value) const {
      return out.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };

  template <class T>
  struct convert<T, std::enable_if_t<std::is_enum_v<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      value = static_cast<T>(in.as<std::underlying_type_t<T>>());
      return in;
    }
  };

  /// The library's own adaptor writes whole doubles as integers, which loses the sign of -0.
  template <>
  struct pack<double> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, double value) const {
      char bytes[9] = {static_cast<char>(0xcb)};
      std::memcpy(bytes + 1, &value, sizeof value);
      std::reverse(bytes + 1, bytes + 9);
      return out.pack_bin_body(bytes, sizeof bytes);
    }
  };

  template <class Rep, class Period>
  struct pack<std::chrono::duration<Rep, Period>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out,
                               std::chrono::duration<Rep, Period> value) const {
      return out.pack(value.count());
    }
  };

  template <class Rep, class Period>
  struct convert<std::chrono::duration<Rep, Period>> {
    const msgpack::object& operator()(const msgpack::object& in,
                                      std::chrono::duration<Rep, Period>& value) const {
      value = std::chrono::duration<Rep, Period>(in.as<Rep>());
      return in;
    }
  };

  template <class... Ts>
  struct pack<std::variant<Ts...>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const std::variant<Ts...>& value) const {
      static_assert(adhex::codec_detail::have_distinct_numbers<Ts...>());
      const auto pack_one = [&]<class T>(const T& alternative) {
        out.pack_array(2).pack(adhex::codec_detail::number_of<T>(value.index())).pack(alternative);
      };
      std::visit(pack_one, value);
      return out;
    }
  };

  template <class... Ts>
  struct convert<std::variant<Ts...>> {
    const msgpack::object& operator()(const msgpack::object& in, std::variant<Ts...>& value) const {
      if (in.type != type::ARRAY || in.via.array.size != 2) throw type_error();
      const msgpack::object* parts = in.via.array.ptr;
      adhex::codec_detail::convert_alternative(parts[0].as<std::size_t>(), parts[1], value);
      return in;
    }
  };

  template <class T>
  struct pack<adhex::SharedList<T>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const adhex::SharedList<T>& list) const {
      out.pack_array(checked_get_container_size(list.size()));
      for (const T& value : list) out.pack(value);
      return out;
    }
  };

  template <class T>
  struct convert<adhex::SharedList<T>> {
    const msgpack::object& operator()(const msgpack::object& in, adhex::SharedList<T>& list) const {
      list = in.as<std::vector<T>>();
      return in;
    }
  };

  template <>
  struct pack<adhex::Bytes> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const adhex::Bytes& value) const {
      const std::uint32_t size = checked_get_container_size(value.size());
      out.pack_bin(size);
      return size == 0 ? out : out.pack_bin_body(value.data(), size);
    }
  };

  template <>
  struct convert<adhex::Bytes> {
    const msgpack::object& operator()(const msgpack::object& in, adhex::Bytes& value) const {
      if (in.type != type::BIN) throw type_error();
      const adhex::Bytes& source = *adhex::codec_detail::source();
      value = in.via.bin.size == 0 ? adhex::Bytes()
                                   : source.slice(in.via.bin.ptr - source.data(), in.via.bin.size);
      return in;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack

namespace adhex {

template <class T>
Bytes encode(const T& value) {
  struct Counter {
    std::size_t size = 0;
    void write(const char* /*data*/, std::size_t count) { size += count; }
  } counter;
  msgpack::pack(counter, value);
  auto buffer = std::make_shared<msgpack::sbuffer>(counter.size);
  msgpack::pack(*buffer, value);
  return {buffer, buffer->data(), buffer->size()};
}

/// Throws a bad-input Failure unless `bytes` encode a T. Decoded Bytes keep `bytes` alive.
template <class T>
T decode(const Bytes& bytes) {
  constexpr std::size_t most_entries = std::size_t{1} << 21;
  constexpr std::size_t deepest = 24;
  const std::size_t size = bytes.size();
  const std::size_t entries = std::min(size, most_entries);
  const auto by_reference = [](msgpack::type::object_type, std::size_t, void*) { return true; };
  try {
    const auto parsed = msgpack::unpack(bytes.data(), size, +by_reference, nullptr,
                                        {entries, entries, size, size, 0, deepest});
    codec_detail::source() = &bytes;
    T value{};
    parsed->convert(value);
    return value;
  } catch (const std::exception& error) {
    bad_input("malformed message or record: {}", error.what());
  }
}

}  // namespace adhex
