#include "import_tables.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <set>
#include <string>
#include <system_error>
#include <vector>

// NOLINTBEGIN(performance-no-int-to-ptr): ELF structures hold addresses as integers.
namespace stripecache {
namespace {

// The last is for a table of functions in a library's data, such as that of SQLite.
#if defined(__x86_64__)
constexpr std::array<uint32_t, 3> kAddressTypes{R_X86_64_JUMP_SLOT, R_X86_64_GLOB_DAT, R_X86_64_64};
#elif defined(__aarch64__)
constexpr std::array<uint32_t, 3> kAddressTypes{R_AARCH64_JUMP_SLOT, R_AARCH64_GLOB_DAT,
                                                R_AARCH64_ABS64};
#else
#error "the relocation types of this architecture are not known"
#endif

struct Library {
  const Elf64_Phdr* FindSegment(uint32_t type) const {
    const auto segment = std::ranges::find(segments, type, &Elf64_Phdr::p_type);
    return segment == segments.end() ? nullptr : &*segment;
  }

  bool ContainsAddress(uintptr_t address, uint32_t flags) const {
    return std::ranges::any_of(segments, [&](const Elf64_Phdr& segment) {
      const uintptr_t offset = address - base - segment.p_vaddr;
      return segment.p_type == PT_LOAD && (segment.p_flags & flags) != 0 &&
             offset < segment.p_memsz;
    });
  }

  std::string name;
  uintptr_t base = 0;
  std::vector<Elf64_Phdr> segments;
};

struct LibrarySearch {
  uint64_t load_count = 0;  // If it has not changed, the search ends at once.
  std::vector<Library> libraries;
};

int AddLibrary(dl_phdr_info* info, size_t /*size*/, void* argument) {
  auto& search = *static_cast<LibrarySearch*>(argument);
  if (search.libraries.empty() && search.load_count == info->dlpi_adds) return 1;
  search.load_count = info->dlpi_adds;
  search.libraries.push_back(
      {info->dlpi_name, info->dlpi_addr, {info->dlpi_phdr, info->dlpi_phdr + info->dlpi_phnum}});
  return 0;
}

void WriteSlot(const Library& library, uintptr_t address, void* function) {
  const auto page_size = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  const uintptr_t page = address / page_size * page_size;
  // The loader has made the pages read-only that end within this segment.
  const Elf64_Phdr* segment = library.FindSegment(PT_GNU_RELRO);
  const uintptr_t start = segment ? library.base + segment->p_vaddr : 0;
  const bool is_read_only =
      segment && page + page_size > start && page + page_size <= start + segment->p_memsz;
  const auto set_protection = [&](int protection) {
    if (is_read_only && mprotect(reinterpret_cast<void*>(page), page_size, protection) != 0) {
      throw std::system_error(errno, std::generic_category(), "mprotect in " + library.name);
    }
  };
  set_protection(PROT_READ | PROT_WRITE);
  std::atomic_ref(*reinterpret_cast<void**>(address)).store(function);
  set_protection(PROT_READ);
}

void ReplaceLibraryImports(const Library& library,
                           std::span<const ImportReplacement> replacements) {
  const Elf64_Phdr* segment = library.FindSegment(PT_DYNAMIC);
  if (!segment) return;
  std::map<int64_t, uintptr_t> values;
  for (const auto* entry = reinterpret_cast<const Elf64_Dyn*>(library.base + segment->p_vaddr);
       entry->d_tag != DT_NULL; ++entry) {
    values[entry->d_tag] = entry->d_un.d_val;
  }
  // glibc adds the base to the entries of a writable dynamic section only.
  const auto get_address = [&](int64_t tag) {
    return values[tag] + (values[tag] < library.base ? library.base : 0);
  };
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(get_address(DT_SYMTAB));
  const auto* names = reinterpret_cast<const char*>(get_address(DT_STRTAB));
  for (const auto& [table, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
    const std::span relocations(reinterpret_cast<const Elf64_Rela*>(get_address(table)),
                                values[size] / sizeof(Elf64_Rela));
    for (const Elf64_Rela& relocation : relocations) {
      const uint32_t type = ELF64_R_TYPE(relocation.r_info);
      if (std::ranges::count(kAddressTypes, type) == 0 || relocation.r_addend != 0) continue;
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      if (symbol.st_shndx != SHN_UNDEF) continue;
      const auto replacement = std::ranges::find(
          replacements, std::string_view(names + symbol.st_name), &ImportReplacement::symbol);
      const uintptr_t address = library.base + relocation.r_offset;
      if (replacement != replacements.end() && library.ContainsAddress(address, PF_W)) {
        WriteSlot(library, address, replacement->function);
      }
    }
  }
}

}  // namespace

void ReplaceImports(std::span<const ImportReplacement> replacements,
                    std::span<const void* const> excluded_addresses) {
  static uint64_t load_count = 0;
  static auto& modified_bases = *new std::set<uintptr_t>();
  LibrarySearch search{load_count, {}};
  dl_iterate_phdr(AddLibrary, &search);
  for (const Library& library : search.libraries) {
    const auto contains = [&](const void* address) {
      return library.ContainsAddress(reinterpret_cast<uintptr_t>(address), PF_R);
    };
    if (modified_bases.contains(library.base) ||
        std::ranges::any_of(excluded_addresses, contains)) {
      continue;
    }
    // Another thread may still be relocating the library. dlopen waits for that, and pins it.
    void* handle = dlopen(library.name.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    link_map* loaded = nullptr;
    if (handle && dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&loaded)) == 0 &&
        loaded->l_addr == library.base) {
      ReplaceLibraryImports(library, replacements);
      modified_bases.insert(library.base);
    }
  }
  load_count = search.load_count;
}

}  // namespace stripecache
// NOLINTEND(performance-no-int-to-ptr)
