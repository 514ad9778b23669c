// Codes whole messages, which the product does only while it packs them.
#pragma once

#include "halo/stream.hpp"

namespace adhex::testing {

inline void encode(halo::Stream& stream, halo::Message& message, std::span<const halo::Part> parts,
                   bool rounded = false) {
  halo::Stream::Encoder encoder(stream, parts, rounded);
  const char* values = message.values.data();
  for (const halo::Part& part : parts) {
    std::memcpy(encoder.room(), values, part.count * sizeof(double));
    encoder.put();
    values += part.count * sizeof(double);
  }
  message.values = encoder.finish();
  message.coded = true;
}

}  // namespace adhex::testing
