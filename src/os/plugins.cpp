#include "os/plugins.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <set>

#include "model/registry.hpp"
#include "os/files.hpp"
#include "os/plugin_names.hpp"
#include "protocol/piece.hpp"

namespace adhex::os {
namespace {

/// Loads a private copy: what runs is then what was hashed, even if the file is overwritten later.
void* open_library(const Bytes& code) {
  Descriptor copy(memfd_create("adhex-model", MFD_CLOEXEC));
  if (!copy || write(copy.get(), code.data(), code.size()) != static_cast<ssize_t>(code.size())) {
    fail_with_errno("copy", "it into memory");
  }
  // The loader knows a library by its path, so the number must never be used again.
  void* library = dlopen(fmt::format("/proc/self/fd/{}", copy.release()).c_str(), RTLD_NOW);
  if (library == nullptr) bad_input("{}", dlerror());
  return library;
}

template <class Value>
const Value* exported(void* library, const char* function) {
  void* address = dlsym(library, function);
  if (address == nullptr) bad_input("it has no ADHEX_CELL_PLUGIN or ADHEX_STENCIL_PLUGIN");
  return reinterpret_cast<const Value* (*)()>(address)();
}

}  // namespace

const model::Equation& load_plugin(const std::filesystem::path& file) {
  try {
    const Bytes code = read_file(file);
    void* library = open_library(code);
    if (exported<char>(library, "adhex_plugin_interface") != model::interface_hash()) {
      bad_input("it was built for another version of adhex; build it again");
    }
    const model::Equation& equation = model::install(
        *exported<model::CompiledModel>(library, "adhex_plugin_model"), content_hash(code).hex());
    check_parameter_names(equation);
    return equation;
  } catch (const Failure& failure) {
    throw Failure(failure.kind(),
                  fmt::format("cannot load the plug-in {}: {}", file.string(), failure.what()));
  }
}

void load_plugins() {
  const char* folder = std::getenv("ADHEX_MODELS");
  if (folder == nullptr || *folder == '\0') return;
  if (!std::filesystem::is_directory(folder)) {
    bad_input("ADHEX_MODELS is {}, which is no folder", folder);
  }
  for (const auto& file : std::set<std::filesystem::path>(
           std::filesystem::directory_iterator(folder), std::filesystem::directory_iterator())) {
    if (file.extension() == ".so") load_plugin(file);
  }
}

}  // namespace adhex::os
