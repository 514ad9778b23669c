// The two ways in which a kernel hands a cell model its parameters.
#pragma once

#include "model/cell_model.hpp"
#include "model/kernel/batches.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// The cell model's parameters as doubles, so that their terms leave the loop.
template <class Model>
class UniformParameters {
 public:
  static constexpr bool uniform = true;

  explicit UniformParameters(const Arrays& arrays)
      : values_(tuple_of<Model::parameters.size()>(
            [&](auto i) { return arrays.parameters[i].value.values[0]; })) {}

  template <class N>
  const auto& at(std::ptrdiff_t /*offset*/) const {
    return values_;
  }
  const auto& inputs(std::ptrdiff_t /*offset*/) const { return values_; }
  void accumulate(std::ptrdiff_t /*offset*/, LaneMask /*live*/, const auto& /*next*/,
                  const Lanes* /*adjoint*/, LaneParity& /*changes*/) const {}

 private:
  decltype(tuple_of<Model::parameters.size()>([](auto) { return 0.0; })) values_;
};

/// The cell model's parameters where any is a field or is differentiated.
template <class Model>
class VaryingParameters {
 public:
  static constexpr bool uniform = false;

  explicit VaryingParameters(const Arrays& arrays) : arrays_(arrays.parameters) {}

  template <class N>
  auto at(std::ptrdiff_t offset) const {
    return tuple_of<count>([&](auto i) -> N {
      if constexpr (is_dual<N>) {
        return {read(arrays_[i].value, offset), {{read(arrays_[i].change, offset)}}};
      } else {
        return read(arrays_[i].value, offset);
      }
    });
  }

  auto inputs(std::ptrdiff_t offset) const {
    return tuple_of<count>(
        [&](auto i) { return input<first + i>(read(arrays_[i].value, offset)); });
  }

  void accumulate(std::ptrdiff_t offset, LaneMask live, const auto& next, const Lanes* adjoint,
                  LaneParity& changes) const {
    unroll<count>([&](auto i) ADHEX_INLINE_LAMBDA {
      if (double* sum = arrays_[i].sensitivity) {
        changes.replace(sum + offset,
                        load(sum + offset) + only(live, pull_back<first + i>(next, adjoint)));
      }
    });
  }

 private:
  static constexpr int first = Model::states.size();
  static constexpr int count = Model::parameters.size();
  static_assert(first + count <= 64, "a cell model has at most 64 states and parameters in all");

  static Lanes read(CellValues from, std::ptrdiff_t offset) {
    return load(from.values + (offset & from.mask));
  }

  const CellParameterArrays* arrays_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
