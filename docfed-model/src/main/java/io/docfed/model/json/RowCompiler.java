package io.docfed.model.json;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.docfed.model.json.RowTranscoder.Member;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Generates a {@link CompiledRow} for one list of fields. Its keys are constants in the code, its
 * offsets stay in registers, and it has no branch on a type. See journal/search-cpu.md.
 */
final class RowCompiler {
  /** The JVM does not compile a method of more than 8,000 bytes. */
  private static final int MAX_MEMBER_COUNT = 48;

  private static final ClassDesc SUPERCLASS = ClassDesc.of(CompiledRow.class.getName());
  private static final ClassDesc VALUES = ClassDesc.of(JsonValues.class.getName());
  private static final ClassDesc BYTES = CD_byte.arrayType();

  // The local variables. The first four are the parameters of CompiledRow.transcodeRow.
  private static final int SOURCE = 1;
  private static final int OFFSET = 2;
  private static final int TARGET = 3;
  private static final int POSITION = 4;
  private static final int WORD = 5;

  private final CodeBuilder code;
  private final Label declined;

  private RowCompiler(CodeBuilder code) {
    this.code = code;
    declined = code.newLabel();
  }

  /** Returns null if there are too many members, or one has a type without a fast path. */
  static @Nullable CompiledRow tryCompile(List<Member> members) {
    if (members.size() > MAX_MEMBER_COUNT || !members.stream().allMatch(RowCompiler::supports)) {
      return null;
    }
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(CompiledRow.class.getName() + "$Generated"),
                builder ->
                    builder
                        .withSuperclass(SUPERCLASS)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            0,
                            code ->
                                code.aload(0)
                                    .invokespecial(SUPERCLASS, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "transcodeRow",
                            MethodTypeDesc.of(CD_long, BYTES, CD_int, BYTES, CD_int),
                            0,
                            code -> new RowCompiler(code).emitRow(members)));
    try {
      return MethodHandles.lookup()
          .defineHiddenClass(classFile, true)
          .lookupClass()
          .asSubclass(CompiledRow.class)
          .getDeclaredConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate a generated row transcoder", e);
    }
  }

  private static boolean supports(Member member) {
    return member.isText()
        || member.isExactNumeric()
        || CompiledRow.SCALAR_TYPES.contains(member.type());
  }

  private void emitRow(List<Member> members) {
    for (Member member : members) {
      emitPrefix(member);
      code.aload(SOURCE).iload(OFFSET);
      emitCall("hasWord", CD_boolean, BYTES, CD_int);
      code.ifeq(declined);
      Label end = code.newLabel();
      if (member.nullable()) {
        emitNullTest(end);
      }
      if (member.isText()) {
        emitText();
      } else {
        emitNumber(member);
      }
      code.labelBinding(end);
    }
    code.iload(OFFSET).iload(POSITION);
    emitCall("packOffsets", CD_long, CD_int, CD_int);
    code.lreturn().labelBinding(declined).loadConstant(CompiledRow.DECLINED).lreturn();
  }

  private void emitPrefix(Member member) {
    for (int start = 0; start < member.prefixLength(); start += Long.BYTES) {
      code.aload(TARGET).iload(POSITION).loadConstant(start).iadd();
      code.loadConstant(member.prefixWords()[start / Long.BYTES]);
      emitCall("putWord", CD_void, BYTES, CD_int, CD_long);
    }
    code.iinc(POSITION, member.prefixLength());
  }

  /** A null of any type is the byte 0. */
  private void emitNullTest(Label end) {
    Label isPresent = code.newLabel();
    code.aload(SOURCE).iload(OFFSET).baload().ifne(isPresent).aload(TARGET).iload(POSITION);
    code.invokestatic(VALUES, "formatNull", MethodTypeDesc.of(CD_int, BYTES, CD_int));
    code.istore(POSITION).iinc(OFFSET, 1).goto_(end).labelBinding(isPresent);
  }

  private void emitText() {
    code.aload(SOURCE).iload(OFFSET).aload(TARGET).iload(POSITION);
    emitCall("tryCopyShortText", CD_int, BYTES, CD_int, BYTES, CD_int);
    code.dup().istore(POSITION).iflt(declined);
    // The first byte is the length plus one, which is the size of the whole value.
    code.aload(SOURCE).iload(OFFSET).baload().iload(OFFSET).iadd().istore(OFFSET);
  }

  private void emitNumber(Member member) {
    if (member.nullable()) {
      code.iinc(OFFSET, 1);
    }
    code.aload(SOURCE).iload(OFFSET);
    emitCall("getWord", CD_long, BYTES, CD_int);
    code.dup2().lstore(WORD);
    emitCall("getVarintLength", CD_int, CD_long);
    code.dup().iload(OFFSET).iadd().istore(OFFSET).loadConstant(Long.BYTES).if_icmpgt(declined);
    code.aload(TARGET).iload(POSITION).lload(WORD);
    emitCall("decodeVarint", CD_long, CD_long);
    if (member.isExactNumeric()) {
      code.loadConstant(member.scale());
      code.invokestatic(
          VALUES, "formatDecimal", MethodTypeDesc.of(CD_int, BYTES, CD_int, CD_long, CD_int));
    } else {
      code.loadConstant(CompiledRow.SCALAR_TYPES.indexOf(member.type()));
      emitCall("formatScalar", CD_int, BYTES, CD_int, CD_long, CD_int);
    }
    code.istore(POSITION);
  }

  private void emitCall(String name, ClassDesc returnType, ClassDesc... parameterTypes) {
    code.invokestatic(SUPERCLASS, name, MethodTypeDesc.of(returnType, parameterTypes));
  }
}
