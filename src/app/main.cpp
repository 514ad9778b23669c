#include "app/command_line.hpp"

int main(int argc, char** argv) {
  return adhex::app::run_command_line({argv, static_cast<std::size_t>(argc)});
}
