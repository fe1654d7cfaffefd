package com.saltmarsh.faultsuite;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.LambdaExpressionTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ReturnTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import javax.lang.model.element.Modifier;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * Inserts code into one Java file at positions that its syntax tree gives. Unlike a patch, an insertion depends only on
 * the name of its method. In inserted code, {@code $0}, {@code $1} and so on stand for that method's parameters.
 */
final class SourceEditor {
    private record Insertion(long position, String text) {}

    private final Path file;
    private final CompilationUnitTree unit;
    private final ClassTree type;
    private final SourcePositions positions;
    private final List<Insertion> insertions = new ArrayList<>();

    SourceEditor(Path file) throws IOException {
        this.file = file;
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, null)) {
            var task = (JavacTask) compiler.getTask(null, files, null, null, null, files.getJavaFileObjects(file));
            unit = task.parse().iterator().next();
            positions = Trees.instance(task).getSourcePositions();
        }
        type = (ClassTree) unit.getTypeDecls().getFirst();
    }

    SourceEditor addMember(String code) {
        return insertText(positions.getEndPosition(unit, type) - 1, code + "\n");
    }

    /** Adds {@code note} to a record, with {@code withNote} and the previous constructor. The record's own copies keep it. */
    SourceEditor addNoteComponent(String annotation) {
        List<VariableTree> components = findTrees(type, VariableTree.class).stream()
                .filter(field -> type.getMembers().contains(field)
                        && !field.getModifiers().getFlags().contains(Modifier.STATIC))
                .toList();
        String names = components.stream().map(VariableTree::getName).collect(Collectors.joining(", "));
        String parameters = components.stream()
                .map(component -> component.getType() + " " + component.getName())
                .collect(Collectors.joining(", "));
        listMethods().stream()
                .filter(method -> !method.getModifiers().getFlags().contains(Modifier.STATIC))
                .flatMap(method -> findTrees(method, NewClassTree.class).stream())
                .filter(creation -> type.getSimpleName()
                        .contentEquals(creation.getIdentifier().toString()))
                .forEach(creation -> insertText(positions.getEndPosition(unit, creation), ".withNote(note)"));
        insertText(positions.getEndPosition(unit, components.getLast()), ", %s String note".formatted(annotation));
        return addMember("""
                public %1$s(%2$s) { this(%3$s, ""); }
                public %1$s withNote(String newNote) { return new %1$s(%3$s, newNote); }
                """.formatted(type.getSimpleName(), parameters, names));
    }

    /** Puts each result of the methods named {@code methodName} between {@code prefix} and {@code suffix}. */
    SourceEditor wrapResults(String methodName, String prefix, String suffix) {
        for (MethodTree method : requireMethods(methodName)) {
            for (ReturnTree statement : findTrees(method, ReturnTree.class)) {
                Tree result = statement.getExpression();
                insertText(positions.getStartPosition(unit, result), expandParameters(prefix, method) + "(");
                insertText(positions.getEndPosition(unit, result), ")" + expandParameters(suffix, method));
            }
        }
        return this;
    }

    SourceEditor prependStatement(String methodName, String statement) {
        for (MethodTree method : requireMethods(methodName)) {
            insertText(positions.getStartPosition(unit, method.getBody()) + 1, expandParameters(statement, method));
        }
        return this;
    }

    /** Appends {@code className} to the file's last list of class literals. */
    SourceEditor appendClassLiteral(String className) {
        Tree lastLiteral = findTrees(type, MemberSelectTree.class).stream()
                .filter(select -> select.getIdentifier().contentEquals("class"))
                .toList()
                .getLast();
        return insertText(positions.getEndPosition(unit, lastLiteral), ", " + className + ".class");
    }

    /** Returns the edited copy. */
    Path writeCopy(Path outputDirectory) throws IOException {
        var source = new StringBuilder(Files.readString(file));
        insertions.stream()
                .sorted(Comparator.comparingLong(Insertion::position))
                .toList()
                .reversed()
                .forEach(insertion -> source.insert((int) insertion.position(), insertion.text()));
        return Files.writeString(outputDirectory.resolve(file.getFileName()), source);
    }

    private SourceEditor insertText(long position, String text) {
        insertions.add(new Insertion(position, text));
        return this;
    }

    private List<MethodTree> listMethods() {
        return type.getMembers().stream()
                .filter(MethodTree.class::isInstance)
                .map(MethodTree.class::cast)
                .toList();
    }

    private List<MethodTree> requireMethods(String methodName) {
        List<MethodTree> methods = listMethods().stream()
                .filter(method -> method.getName().contentEquals(methodName))
                .toList();
        if (methods.isEmpty()) {
            throw new IllegalStateException(
                    "file=%s has no method=%s; update its name in NextBuild".formatted(file, methodName));
        }
        return methods;
    }

    private static String expandParameters(String code, MethodTree method) {
        String expanded = code;
        for (int index = 0; index < method.getParameters().size(); index++) {
            expanded = expanded.replace(
                    "$" + index, method.getParameters().get(index).getName());
        }
        return expanded;
    }

    /** Skips lambdas and nested classes, whose {@code return} statements are not those of the method. */
    private static <T extends Tree> List<T> findTrees(Tree root, Class<T> treeType) {
        List<T> trees = new ArrayList<>();
        root.accept(
                new TreeScanner<@Nullable Void, @Nullable Void>() {
                    @Override
                    public @Nullable Void scan(@Nullable Tree tree, @Nullable Void unused) {
                        if (treeType.isInstance(tree)) {
                            trees.add(treeType.cast(tree));
                        }
                        return tree instanceof LambdaExpressionTree || tree instanceof ClassTree
                                ? null
                                : super.scan(tree, null);
                    }
                },
                null);
        return trees;
    }
}
